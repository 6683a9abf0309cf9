package org.halvern.node.auth;

import org.jspecify.annotations.Nullable;

/**
 * Something that a token may or may not do.
 *
 * @param site the site that a write or an export concerns; null for the other actions
 */
public record Permission(Action action, @Nullable String site) {
  /** Read a node's status and metrics. */
  public static final Permission STATUS = new Permission(Action.STATUS, null);

  /** Run queries and see their counts. */
  public static final Permission COUNT = new Permission(Action.COUNT, null);

  /** See who is in a cohort. */
  public static final Permission MEMBERS = new Permission(Action.MEMBERS, null);

  /** Change the cluster. */
  public static final Permission ADMIN = new Permission(Action.ADMIN, null);

  /** The kinds of permission. */
  public enum Action {
    STATUS,
    COUNT,
    MEMBERS,
    WRITE,
    EXPORT,
    ADMIN
  }

  public static Permission write(String site) {
    return new Permission(Action.WRITE, site);
  }

  public static Permission export(String site) {
    return new Permission(Action.EXPORT, site);
  }

  /** Completes the sentence "this token may not ...". */
  public String describe() {
    return switch (action) {
      case STATUS -> "read the status of a node";
      case COUNT -> "run queries";
      case MEMBERS -> "see the members of a cohort";
      case WRITE -> "write to site " + site;
      case EXPORT -> "export site " + site;
      case ADMIN -> "administer the cluster";
    };
  }
}
