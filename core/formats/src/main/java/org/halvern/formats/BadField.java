package org.halvern.formats;

import org.halvern.model.Refusal;

/** One field of an event is wrong. Whoever knows where the event came from adds the place. */
public sealed class BadField extends Refusal permits NotANumber {
  private static final long serialVersionUID = 1;
  private static final int MAX_SHOWN_CHARS = 40;

  private final Field field;
  private final String problem;

  public BadField(Field field, String problem) {
    super(Kind.BAD_INPUT, field.label() + " " + problem);
    this.field = field;
    this.problem = problem;
  }

  /** Also shows the start of the offending text, without characters that would steer a terminal. */
  public BadField(Field field, String found, String problem) {
    this(field, "\"" + printable(found) + "\" " + problem);
  }

  public Field field() {
    return field;
  }

  /** The message without the name of the field, for a file that calls it otherwise. */
  public String problem() {
    return problem;
  }

  private static String printable(String text) {
    String start =
        text.length() > MAX_SHOWN_CHARS ? text.substring(0, MAX_SHOWN_CHARS) + "..." : text;
    return start.replaceAll("\\p{C}", "?");
  }
}
