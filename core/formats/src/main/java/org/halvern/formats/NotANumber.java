package org.halvern.formats;

/** Text where a plain number belongs. Whoever also takes a bound or a range says so instead. */
public final class NotANumber extends BadField {
  private static final long serialVersionUID = 1;

  public NotANumber(String text) {
    super(Field.VALUE, text, "is not a number; write it like 1.5, or leave it empty");
  }
}
