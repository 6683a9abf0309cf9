package org.halvern.synthetic;

import java.util.Collection;
import java.util.function.LongFunction;

/**
 * An endless stream of writes, numbered from 0, of which every fourth corrects loaded events. Any
 * write can be made alone. No two give one id the same revision, so they never conflict and their
 * order does not matter. Safe for many threads.
 */
public interface WriteStream {
  /** The patient whom a write is about, without making it. */
  int subject(long number);

  /** For a caller who goes through the stream in order. */
  Write write(long number);

  /** For one who wants some writes from all over it. */
  default LongFunction<Write> writesOf(Collection<Long> numbers) {
    return this::write;
  }
}
