package org.halvern.node.auth;

import org.halvern.model.Refusal;

/** The holder of a valid token. */
public interface Principal {
  /** Names the holder in logs and for fair sharing. Never the token itself. */
  String name();

  boolean may(Permission permission);

  /** Refuses with 403 unless the holder has the permission. */
  default void require(Permission permission) {
    if (!may(permission)) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "this token may not " + permission.describe());
    }
  }
}
