package org.halvern.model;

import java.util.Collection;

/** One version of the network's hierarchy of codes, which gives {@code UNDER} its meaning. */
@FunctionalInterface
public interface Vocabulary {
  /** The codes below this one at any depth, with or without itself; none if it is unknown. */
  Collection<String> descendants(String code);
}
