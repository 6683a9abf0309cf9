package org.halvern.match.site;

import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.match.wire.AnswerColumns;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.RecordSteps;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.StepWriter;
import org.jspecify.annotations.Nullable;

/**
 * One column of an {@link AnswerColumns}. Tasks write its records in the order of storage, each
 * patient's at their <em>place</em>, and they are sent range by range.
 */
final class RecordColumn {
  /** A power of 2. */
  private final int taskPatients;

  private final ByteSink[] sinks;
  private final int[] ends;

  /** A little more than the last tasks wrote, so that a sink seldom has to grow. */
  private final AtomicInteger taskBytes = new AtomicInteger();

  private @Nullable StepWriter writer;

  RecordColumn(int patients, int taskPatients) {
    this.taskPatients = taskPatients;
    sinks = new ByteSink[Math.ceilDiv(patients, taskPatients)];
    ends = new int[patients];
  }

  /** The first batch chooses the code, and so must have ended before any other starts. */
  StepWriter writerFor(RecordSteps batch) {
    if (writer == null) {
      writer = StepWriter.fitting(batch, ends.length);
    }
    return writer;
  }

  /** That of the place's task. */
  ByteSink sink(int place) {
    int task = place / taskPatients;
    if (sinks[task] == null) {
      sinks[task] = new ByteSink(taskBytes.get());
    }
    return sinks[task];
  }

  void endRecord(int place, ByteSink sink) {
    ends[place] = sink.size();
  }

  void endTask(int task) {
    int size = sinks[task].size();
    taskBytes.updateAndGet(usual -> usual + (size + size / 4 - usual) / 4);
  }

  /** About what {@link #writeTo} writes. */
  int bytes() {
    int bytes = ends.length;
    for (ByteSink sink : sinks) {
      bytes = Math.addExact(bytes, sink.size());
    }
    return bytes;
  }

  /**
   * @param places of those asked about, range by range
   */
  void writeTo(ByteSink out, int[] places, int[] rangeEnds) {
    ByteSink head = new ByteSink();
    int[] answered = new int[0];
    int[] sizes = answered;
    for (int range = 0, first = 0; range < rangeEnds.length; first = rangeEnds[range++]) {
      int asked = rangeEnds[range] - first;
      if (answered.length < asked) {
        answered = new int[asked + asked / 4];
        sizes = new int[answered.length];
      }
      int count = 0;
      int bytes = 0;
      for (int i = 0; i < asked; i++) {
        int size = ends[places[first + i]] - start(places[first + i]);
        answered[count] = i;
        sizes[count] = size;
        count += -size >>> 31;
        bytes += size;
      }
      Sets.write(answered, 0, count, asked, head.clear());
      if (count > 0) {
        AnswerColumns.writeSizes(sizes, count, head);
      }
      out.writeUnsigned(head.size() + bytes).write(head.slice());
      if (count > 0) {
        copyRecords(places, first, rangeEnds[range], out);
      }
    }
    if (writer != null) {
      writer.writeCode(out);
    }
  }

  /** Neighbours in a range are often neighbours in storage, and are then copied at once. */
  private void copyRecords(int[] places, int first, int end, ByteSink out) {
    int taskShift = Integer.numberOfTrailingZeros(taskPatients);
    for (int i = first; i < end; ) {
      int from = places[i++];
      int to = from + 1;
      for (int limit = (from | (taskPatients - 1)) + 1;
          to < limit && i < end && places[i] == to;
          i++) {
        to++;
      }
      out.write(sinks[from >>> taskShift].slice(start(from), ends[to - 1]));
    }
  }

  private int start(int place) {
    return (place & (taskPatients - 1)) == 0 ? 0 : ends[place - 1];
  }
}
