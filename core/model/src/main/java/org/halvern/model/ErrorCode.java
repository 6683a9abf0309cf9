package org.halvern.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.halvern.model.Refusal.Kind;

/**
 * What programs may act on in an error. Names are public and stable, and {@code docs/http.md} lists
 * them. Each {@link Kind} has a general code of its own name.
 */
public enum ErrorCode {
  BAD_INPUT(Kind.BAD_INPUT, Retry.NEVER),
  UNKNOWN_PARAMETER(Kind.BAD_INPUT, Retry.NEVER),
  WRONG_METHOD(Kind.BAD_INPUT, Retry.NEVER, 405),
  UNAUTHENTICATED(Kind.UNAUTHENTICATED, Retry.NEVER),
  FORBIDDEN(Kind.FORBIDDEN, Retry.NEVER),
  DAILY_LIMIT(Kind.FORBIDDEN, Retry.NEVER),
  NOT_FOUND(Kind.NOT_FOUND, Retry.NEVER),
  CONFLICT(Kind.CONFLICT, Retry.NEVER),
  SOURCE_CHANGED(Kind.CONFLICT, Retry.NEVER),
  EXPIRED(Kind.EXPIRED, Retry.NEVER),
  TOO_LARGE(Kind.TOO_LARGE, Retry.NEVER),
  TOO_COSTLY(Kind.TOO_LARGE, Retry.NEVER),
  INTERNAL(Kind.UNAVAILABLE, Retry.ELSEWHERE, 500),
  UNAVAILABLE(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  OVERLOADED(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  SHORT_OF_MEMORY(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  OUT_OF_TIME(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  NO_LEDGER(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  ERASED_MEANWHILE(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  WRONG_SITE(Kind.UNAVAILABLE, Retry.ELSEWHERE),
  RATE_LIMITED(Kind.UNAVAILABLE, Retry.HERE);

  /** Where the same request may yet succeed. */
  public enum Retry {
    /** At this node, after a pause. */
    HERE,
    /** At another node of the same role and site, or at this one later. */
    ELSEWHERE,
    NEVER;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Kind kind;
  private final Retry retry;
  private final int httpStatus;

  ErrorCode(Kind kind, Retry retry) {
    this(kind, retry, kind.httpStatus());
  }

  ErrorCode(Kind kind, Retry retry, int httpStatus) {
    this.kind = kind;
    this.retry = retry;
    this.httpStatus = httpStatus;
  }

  /** The code with this name or label, in either case. */
  public static Optional<ErrorCode> named(String name) {
    return Arrays.stream(values()).filter(code -> code.name().equalsIgnoreCase(name)).findFirst();
  }

  /** The general code for an error that came with only a status, as a proxy's does. */
  public static ErrorCode ofHttpStatus(int status) {
    boolean isFinal = status / 100 == 4 && status != 408 && status != 429;
    return Arrays.stream(values())
        .filter(code -> code.httpStatus == status)
        .findFirst()
        .orElse(isFinal ? BAD_INPUT : UNAVAILABLE);
  }

  public Kind kind() {
    return kind;
  }

  public Retry retry() {
    return retry;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** As JSON spells it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
