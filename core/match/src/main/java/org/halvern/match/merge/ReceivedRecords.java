package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.IntFunction;
import org.halvern.match.wire.AnswerColumns;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.StepReader;

/**
 * One column of the answers to an {@link Inquiry}. Its records are numbered candidate by candidate,
 * and a candidate is named by their <em>place</em> in the inquiry.
 */
final class ReceivedRecords {
  /** By source, for those that sent a record. */
  final StepReader[] codes;

  private final byte[][] replies;

  /** The source, start and end of each. */
  private final int[] records;

  /** By place. */
  private final int[] firsts;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private int loaded;

  /**
   * @param asked the place of each fragment that was asked about, source by source
   */
  ReceivedRecords(
      int places,
      int[] asked,
      int[] askedEnds,
      IntFunction<AnswerColumns.Column> columns,
      int section) {
    int sources = askedEnds.length;
    codes = new StepReader[sources];
    replies = new byte[sources][];
    firsts = new int[places + 2];
    ByteSource[] readers = new ByteSource[sources];
    IntArrayList[] answered = new IntArrayList[sources];
    int most = 0;
    for (int source = 0, first = 0; source < sources; first = askedEnds[source++]) {
      if (first < askedEnds[source]) {
        AnswerColumns.Column column = columns.apply(source);
        ByteSource in = column.sections().open(section);
        if (in.remaining() > 0) {
          readers[source] = in;
          replies[source] = column.sections().array();
          codes[source] = column.code().get();
          answered[source] = new IntArrayList(0);
          Sets.read(in, askedEnds[source] - first, answered[source]);
          count(answered[source], asked, first);
          most = Math.max(most, answered[source].size());
        }
      }
    }
    for (int place = 1, sum = 0; place <= places; place++) {
      sum += firsts[place + 1];
      firsts[place + 1] = sum;
    }
    records = new int[3 * firsts[places + 1]];
    int[] sizes = new int[most];
    for (int source = 0; source < sources; source++) {
      if (readers[source] != null) {
        AnswerColumns.readSizes(readers[source], sizes, answered[source].size());
        deal(source, answered[source], sizes, readers[source].position());
      }
    }
  }

  /** Also turns the members of the set into places. */
  private void count(IntArrayList answered, int[] asked, int first) {
    int[] members = answered.buffer;
    for (int i = 0; i < answered.size(); i++) {
      int place = asked[first + members[i]];
      members[i] = place;
      firsts[place + 2]++;
    }
  }

  private void deal(int source, IntArrayList places, int[] sizes, int start) {
    for (int i = 0, at = start; i < places.size(); i++) {
      int to = 3 * firsts[places.buffer[i] + 1]++;
      records[to] = source;
      records[to + 1] = at;
      at += sizes[i];
      records[to + 2] = at;
    }
  }

  /** The number of the place's first record, or of all. */
  int first(int place) {
    return firsts[place];
  }

  int source(int record) {
    return records[3 * record];
  }

  /**
   * Brings about so many bytes of records into the cache, and returns the place at which they end,
   * or else the second. Decoding mispredicts, which would make the misses wait for one another.
   */
  int prefetch(int fromPlace, int toPlace, int mostBytes) {
    int record = firsts[fromPlace];
    int sum = 0;
    for (int bytes = 0, end = firsts[toPlace]; record < end && bytes < mostBytes; record++) {
      byte[] reply = replies[source(record)];
      sum += reply[records[3 * record + 1]] + reply[records[3 * record + 2] - 1];
      bytes += records[3 * record + 2] - records[3 * record + 1];
    }
    loaded = sum;
    int place = fromPlace + 1;
    while (place < toPlace && firsts[place + 1] <= record) {
      place++;
    }
    return place;
  }

  /** Renumbers some of one place's records. */
  void putLongestFirst(int from, int to) {
    long longest = 0;
    for (int record = from; record != to; record++) {
      longest =
          Math.max(
              longest,
              ((long) (records[3 * record + 2] - records[3 * record + 1]) << Integer.SIZE)
                  | record);
    }
    for (int field = 0; from != to && field < 3; field++) {
      int other = records[3 * from + field];
      records[3 * from + field] = records[3 * (int) longest + field];
      records[3 * (int) longest + field] = other;
    }
  }

  ByteSource open(int record, ByteSource reader) {
    return reader.open(replies[source(record)], records[3 * record + 1], records[3 * record + 2]);
  }
}
