package org.halvern.model;

import java.time.Duration;
import java.util.Map;

/** A refusal for too much work, which says when to ask again. */
public final class Overload extends Refusal {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;

  public Overload(String message, Duration retryAfter) {
    super(ErrorCode.OVERLOADED, message);
    this.retryAfter = retryAfter;
  }

  public Duration retryAfter() {
    return retryAfter;
  }

  @Override
  public Map<String, Object> body() {
    Map<String, Object> body = super.body();
    body.put("retryAfterMs", retryAfter.toMillis());
    return body;
  }
}
