package org.halvern.ledger;

import java.util.List;

/**
 * What someone asked of a node, for the audit trail.
 *
 * @param who the name of their token
 * @param subject the text of a query, or what another act concerns
 * @param options what a query asked for besides its count
 * @param sites those that may read of it; a query with none gets the sites of its snapshot
 */
public record Act(
    String who, String kind, String subject, List<String> options, List<String> sites) {
  public static final String QUERY = "query";
  public static final String VOCABULARY = "vocabulary";
  public static final String DEFINITION = "save-definition";
  public static final String DROP_RECORD = "drop-record";
  public static final String EXPORT = "export";
  public static final String BACKUP = "backup";
  public static final String SHARED_IDS = "shared-ids";
  public static final String LEDGER_FORGOT = "ledger-forgot";

  public static Act query(String who, String text, List<String> options) {
    return new Act(who, QUERY, text, options, List.of());
  }

  /** The same act, of which only these sites may read. */
  public Act at(List<String> chosen) {
    return new Act(who, kind, subject, options, chosen);
  }

  /** An act that the site may read of. */
  public static Act onSite(String who, String kind, String site) {
    return new Act(who, kind, site, List.of(), List.of(site));
  }

  /** An act that only admins may read of. */
  public static Act onNetwork(String who, String kind, String subject) {
    return new Act(who, kind, subject, List.of(), List.of());
  }
}
