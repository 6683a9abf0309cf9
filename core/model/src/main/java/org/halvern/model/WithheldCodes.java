package org.halvern.model;

/** Thrown where an answer would depend on codes that an abridged {@link CodeSet} leaves out. */
public final class WithheldCodes extends RuntimeException {
  private static final long serialVersionUID = 1;

  WithheldCodes() {
    super("the codes of a set were left out");
  }
}
