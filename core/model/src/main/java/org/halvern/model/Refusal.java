package org.halvern.model;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request that is not carried out. Its message is for the user, and is never logged. */
public class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The broad reason, with the HTTP status that says so. An {@link ErrorCode} can say more. */
  public enum Kind {
    BAD_INPUT(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    EXPIRED(410),
    TOO_LARGE(413),
    UNAVAILABLE(503);

    private final int httpStatus;

    Kind(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int httpStatus() {
      return httpStatus;
    }
  }

  /** A place in the user's text, counted from 1. */
  public record Place(long line, int column) {}

  private final ErrorCode code;
  private final transient @Nullable Place place;

  public Refusal(Kind kind, String message) {
    this(kind, message, null);
  }

  public Refusal(Kind kind, String message, @Nullable Place place) {
    this(ErrorCode.valueOf(kind.name()), message, place);
  }

  public Refusal(ErrorCode code, String message) {
    this(code, message, null);
  }

  public Refusal(ErrorCode code, String message, @Nullable Place place) {
    super(message);
    this.code = code;
    this.place = place;
  }

  public Kind kind() {
    return code.kind();
  }

  public ErrorCode code() {
    return code;
  }

  public @Nullable Place place() {
    return place;
  }

  /** The fields of its JSON. */
  public Map<String, Object> body() {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("error", String.valueOf(getMessage()));
    body.put("code", code().label());
    body.put("retry", code().retry().label());
    Place at = place();
    if (at != null) {
      body.put("line", at.line());
      body.put("column", at.column());
    }
    return body;
  }
}
