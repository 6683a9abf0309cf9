package org.halvern.node.auth;

import org.jspecify.annotations.Nullable;

/**
 * Something that a token may or may not do.
 *
 * @param site the site that a write, an export or an audit concerns; null for the other actions
 */
public record Permission(Action action, @Nullable String site) {
  /** Learn the token's own name and roles, which every valid token may. */
  public static final Permission IDENTITY = new Permission(Action.IDENTITY, null);

  /** Read a node's status and metrics. */
  public static final Permission STATUS = new Permission(Action.STATUS, null);

  /** Run queries and see their counts, unless those are small. */
  public static final Permission COUNT = new Permission(Action.COUNT, null);

  /** Fetch the network's vocabulary, which queries and loads both depend on. */
  public static final Permission VOCABULARY = new Permission(Action.VOCABULARY, null);

  /** See who is in a cohort, and so small counts too. */
  public static final Permission MEMBERS = new Permission(Action.MEMBERS, null);

  /** Ask which site holds an event or a member, in a query that it may otherwise run. */
  public static final Permission SITES = new Permission(Action.SITES, null);

  /** Change the cluster. */
  public static final Permission ADMIN = new Permission(Action.ADMIN, null);

  /** The kinds of permission. */
  public enum Action {
    IDENTITY,
    STATUS,
    COUNT,
    VOCABULARY,
    MEMBERS,
    SITES,
    WRITE,
    EXPORT,
    AUDIT,
    ADMIN
  }

  public static Permission write(String site) {
    return new Permission(Action.WRITE, site);
  }

  public static Permission export(String site) {
    return new Permission(Action.EXPORT, site);
  }

  public static Permission audit(String site) {
    return new Permission(Action.AUDIT, site);
  }

  /** Completes the sentence "this token may not ...". */
  public String describe() {
    return switch (action) {
      case IDENTITY -> "read its own name";
      case STATUS -> "read the status of a node";
      case COUNT -> "run queries";
      case VOCABULARY -> "read the vocabulary";
      case MEMBERS -> "see the members of a cohort";
      case SITES -> "name sites in a query or count by site, which needs the role sites";
      case WRITE -> "write to site " + site;
      case EXPORT -> "export site " + site;
      case AUDIT -> "read the audit trail of site " + site;
      case ADMIN -> "administer the cluster";
    };
  }
}
