package org.halvern.node.http;

import com.google.common.primitives.Longs;
import org.halvern.model.Refusal;

/** Reads the parts of a request's path and query string. */
public final class Parameters {
  private Parameters() {}

  /** A whole number from 1 to {@code most}; anything else is refused with 400. */
  public static long number(String name, String text, long most) {
    Long number = Longs.tryParse(text);
    if (number == null || number < 1 || number > most) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "\"" + name + "\" must be a whole number from 1 to " + most);
    }
    return number;
  }
}
