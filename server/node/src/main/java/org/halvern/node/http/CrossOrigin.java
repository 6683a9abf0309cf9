package org.halvern.node.http;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.util.function.Predicate;

/**
 * Lets a browser show this node's replies to the pages of some origins. They still need a token.
 * Javalin's plugin takes only a fixed list, and gateways come and go.
 */
record CrossOrigin(Predicate<String> isAllowed) implements Handler {
  @Override
  public void handle(Context request) {
    String origin = request.header("Origin");
    if (origin == null || !isAllowed.test(origin)) {
      return;
    }
    request
        .header("Access-Control-Allow-Origin", origin)
        .header("Access-Control-Expose-Headers", "*")
        .header("Vary", "Origin");
    if (request.method().equals(HandlerType.OPTIONS)) {
      request
          .header("Access-Control-Allow-Methods", "*")
          .header("Access-Control-Allow-Headers", "Authorization, *")
          .header("Access-Control-Max-Age", "600")
          .status(204)
          .skipRemainingHandlers();
    }
  }
}
