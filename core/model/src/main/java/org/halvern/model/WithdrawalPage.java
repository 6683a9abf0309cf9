package org.halvern.model;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** One range's entries of {@link Withdrawals}, in the order of their keys. Immutable. */
final class WithdrawalPage {
  private static final HashFunction MIX = Hashing.farmHashFingerprint64();

  static final WithdrawalPage EMPTY = new WithdrawalPage(new long[0]);
  static final long HIDDEN = 1;
  static final long ERASED = 1L << 62;

  /** An entry is two longs of key, and then its state and its seal. */
  private static final int STATE = 2;

  private static final int WIDTH = 4;

  final long digest;
  final long whoIsHidden;
  final int hidden;
  final int erased;
  private final long[] entries;

  private WithdrawalPage(long[] entries) {
    this.entries = entries;
    long ofAll = 0;
    long ofHidden = 0;
    int hiddenCount = 0;
    int erasedCount = 0;
    for (int at = 0; at < entries.length; at += WIDTH) {
      long ofKey = entries[at] ^ entries[at + 1];
      long state = entries[at + STATE];
      ofAll += MIX.hashLong(ofKey + MIX.hashLong(state).asLong()).asLong();
      ofHidden += (state & HIDDEN) * ofKey;
      hiddenCount += (int) (state & HIDDEN);
      erasedCount += Long.signum(state & ERASED);
    }
    digest = ofAll;
    whoIsHidden = ofHidden;
    hidden = hiddenCount;
    erased = erasedCount;
  }

  /** It sorts the entries. */
  static WithdrawalPage of(List<long[]> entries) {
    entries.sort(Arrays::compare);
    var all = new LongArrayList(entries.size() * WIDTH);
    entries.forEach(entry -> append(entry, 0, all));
    return new WithdrawalPage(all.toArray());
  }

  /** Entries come in order of key and then state, so the last of a key stays. */
  private static void append(long[] from, int at, LongArrayList to) {
    int last = to.size() - WIDTH;
    if (last >= 0 && Arrays.equals(from, at, at + STATE, to.buffer, last, last + STATE)) {
      System.arraycopy(from, at, to.buffer, last, WIDTH);
    } else if (from[at + STATE] > 0) {
      to.add(from, at, WIDTH);
    }
  }

  WithdrawalPage merge(WithdrawalPage other) {
    if (other.size() == 0 || size() == 0) {
      return size() == 0 ? other : this;
    }
    long[] theirs = other.entries;
    var all = new LongArrayList(entries.length + theirs.length);
    int their = 0;
    for (int own = 0; own < entries.length || their < theirs.length; ) {
      if (their == theirs.length
          || (own < entries.length
              && Arrays.compare(entries, own, own + WIDTH, theirs, their, their + WIDTH) < 0)) {
        append(entries, own, all);
        own += WIDTH;
      } else {
        append(theirs, their, all);
        their += WIDTH;
      }
    }
    return new WithdrawalPage(all.toArray());
  }

  WithdrawalPage beyond(WithdrawalPage other) {
    return digest == other.digest
        ? EMPTY
        : where(at -> entries[at + STATE] > other.stateOf(entries[at], entries[at + 1]));
  }

  WithdrawalPage erasures() {
    return where(at -> (entries[at + STATE] & ERASED) != 0);
  }

  private WithdrawalPage where(IntPredicate isKeptAt) {
    var kept = new LongArrayList();
    for (int at = 0; at < entries.length; at += WIDTH) {
      if (isKeptAt.test(at)) {
        kept.add(entries, at, WIDTH);
      }
    }
    return new WithdrawalPage(kept.toArray());
  }

  int erasedAmong(WithdrawalPage other) {
    int count = 0;
    for (int at = 0; at < other.entries.length; at += WIDTH) {
      count += Long.signum(stateOf(other.entries[at], other.entries[at + 1]) & ERASED);
    }
    return count;
  }

  int size() {
    return entries.length / WIDTH;
  }

  boolean hasKeyStartingWith(int hash) {
    int at = firstFrom((long) hash << Integer.SIZE);
    return at < entries.length && entries[at] >> Integer.SIZE == hash;
  }

  /** 0 if it has no such key. */
  long stateOf(long high, long low) {
    for (int at = firstFrom(high); at < entries.length && entries[at] == high; at += WIDTH) {
      if (entries[at + 1] == low) {
        return entries[at + STATE];
      }
    }
    return 0;
  }

  private int firstFrom(long high) {
    int from = 0;
    for (int to = size(); from < to; ) {
      int middle = (from + to) >>> 1;
      if (entries[middle * WIDTH] < high) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from * WIDTH;
  }

  byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(entries.length * Long.BYTES);
    bytes.asLongBuffer().put(entries);
    return bytes.array();
  }
}
