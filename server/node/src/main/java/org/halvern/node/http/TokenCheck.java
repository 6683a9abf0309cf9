package org.halvern.node.http;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import java.util.concurrent.CompletableFuture;
import org.halvern.node.Deadline;

/**
 * The check of a request's token, for a route that may outlast the token's revocation or expiry.
 */
public final class TokenCheck {
  private static final String ATTRIBUTE = "token check";

  private final Runnable check;

  private TokenCheck(Runnable check) {
    this.check = check;
  }

  static void keep(Context request, Runnable check) {
    request.attribute(ATTRIBUTE, new TokenCheck(check));
  }

  public static TokenCheck of(Context request) {
    return requireNonNull(request.attribute(ATTRIBUTE));
  }

  /** Refuses unless the token is known by the deadline to be still valid. */
  public void repeat(Deadline deadline) {
    var _ =
        deadline.await(
            CompletableFuture.runAsync(check, Thread::startVirtualThread), Gate.CHECK_IS_LATE);
  }
}
