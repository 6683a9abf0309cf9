package org.halvern.node;

/** The release that this code is. Nodes state it to each other, so that releases can be mixed. */
public final class ThisRelease {
  public static final String NAME = "0.7.0";

  private ThisRelease() {}
}
