package org.halvern.storage.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/** An immutable set of stamps. */
public final class Stamps {
  public static final Stamps NONE = new Stamps(new long[0]);

  private final long[] sorted;
  private final int hash;

  private Stamps(long[] sorted) {
    this.sorted = sorted;
    hash = Arrays.hashCode(sorted);
  }

  public static Stamps of(LongStream stamps) {
    return new Stamps(stamps.sorted().distinct().toArray());
  }

  public static Stamps read(DataInput in) throws IOException {
    long[] sorted = new long[in.readInt()];
    for (int i = 0; i < sorted.length; i++) {
      sorted[i] = in.readLong();
    }
    return new Stamps(sorted);
  }

  public void write(DataOutput out) throws IOException {
    out.writeInt(sorted.length);
    for (long stamp : sorted) {
      out.writeLong(stamp);
    }
  }

  LongStream stream() {
    return Arrays.stream(sorted);
  }

  public Stamps with(long stamp) {
    int at = -Arrays.binarySearch(sorted, stamp) - 1;
    if (at < 0) {
      return this;
    }
    long[] more = Arrays.copyOf(sorted, sorted.length + 1);
    System.arraycopy(sorted, at, more, at + 1, sorted.length - at);
    more[at] = stamp;
    return new Stamps(more);
  }

  public Stamps without(long stamp) {
    return new Stamps(stream().filter(kept -> kept != stamp).toArray());
  }

  public boolean contains(long stamp) {
    return Arrays.binarySearch(sorted, stamp) >= 0;
  }

  public int countUpTo(long newest) {
    int found = Arrays.binarySearch(sorted, newest);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Whether a stamp lies in [oldest, newest]. */
  public boolean anyBetween(long oldest, long newest) {
    int found = Arrays.binarySearch(sorted, oldest);
    int next = found >= 0 ? found : -found - 1;
    return next < sorted.length && sorted[next] <= newest;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Stamps stamps && Arrays.equals(sorted, stamps.sorted);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
