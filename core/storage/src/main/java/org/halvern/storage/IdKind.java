package org.halvern.storage;

import java.util.function.Predicate;

/**
 * A constant test of ids. A segment remembers which of its corrections pass it, so that it reads
 * their ids from the disk only once.
 */
public record IdKind(Predicate<String> shape) implements Predicate<String> {
  @Override
  public boolean test(String id) {
    return shape.test(id);
  }
}
