package org.halvern.model;

import java.time.Duration;
import java.util.Map;

/** A refusal for too much work, which says when to ask again. */
public final class Overload extends Refusal {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;
  private final boolean hadStarted;

  public Overload(String message, Duration retryAfter) {
    this(message, retryAfter, false);
  }

  public Overload(String message, Duration retryAfter, boolean hadStarted) {
    super(ErrorCode.OVERLOADED, message);
    this.retryAfter = retryAfter;
    this.hadStarted = hadStarted;
  }

  /** Only the node that refuses knows this. */
  public boolean hadStarted() {
    return hadStarted;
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
