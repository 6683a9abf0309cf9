package org.halvern.storage;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import org.halvern.storage.codec.Bits;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.SealedFileWriter;
import org.halvern.storage.codec.Sections;
import org.halvern.storage.codec.Region;

/**
 * A segment's distinct (patient, time) pairs, numbered in that order. Each patient has a
 * <i>slot</i>. In a <i>dense</i> segment every number from a multiple of 64 on has one, so a slot
 * is found by subtraction; a sparse segment lists its patients.
 *
 * <pre>
 * moments = (firstPatient lastPatient slots count timeOrigin timeStep):i64, patientOfSlot:u32*,
 *           firstMomentOfSlot:u32*, slotOfEvery64thMoment:u32*, rowsOfSlot:PackedColumn,
 *           (time - timeOrigin) / timeStep:PackedColumn
 * </pre>
 */
final class Moments {
  final int firstPatient;
  final int lastPatient;
  final int slots;
  final int count;
  final boolean dense;

  /** The patient of slot 0, if the segment is dense. */
  final int origin;

  private final long timeOrigin;
  private final long timeStep;
  private final Region patientOfSlot;
  private final Region firstMomentOfSlot;
  private final Region slotOfBlock;
  private final PackedColumn rowsOfSlot;
  private final PackedColumn times;

  Moments(Sections sections) {
    long[] header = sections.nextNumbers();
    firstPatient = (int) header[0];
    lastPatient = (int) header[1];
    slots = (int) header[2];
    count = (int) header[3];
    timeOrigin = header[4];
    timeStep = header[5];
    patientOfSlot = sections.next();
    firstMomentOfSlot = sections.next();
    slotOfBlock = sections.next();
    rowsOfSlot = new PackedColumn(sections.next());
    times = new PackedColumn(sections.next());
    dense = patientOfSlot.size() == 0;
    origin = originOf(firstPatient);
  }

  static int originOf(int firstPatient) {
    return firstPatient & -Long.SIZE;
  }

  int patientOf(int slot) {
    return dense ? origin + slot : patientOfSlot.getInt(slot);
  }

  /** The first slot whose patient is at least this one, or {@link #slots}. */
  int slotAtOrAfter(int patient) {
    if (dense) {
      return Math.clamp((long) patient - origin, 0, slots);
    }
    int low = 0;
    for (int left = slots; left > 0; left >>>= 1) {
      int half = left >>> 1;
      low += patientOfSlot.getInt(low + half) < patient ? left - half : 0;
    }
    return low;
  }

  /** The slot's first moment; for {@link #slots}, the number of moments. */
  int firstOf(int slot) {
    return firstMomentOfSlot.getInt(slot);
  }

  int slotOf(int moment) {
    int slot = slotOfBlock.getInt(moment >>> PackedColumn.BLOCK_SHIFT);
    while (firstOf(slot + 1) <= moment) {
      slot++;
    }
    return slot;
  }

  int rowsOf(int slot) {
    return (int) rowsOfSlot.get(slot);
  }

  long time(int moment) {
    return timeOrigin + times.get(moment) * timeStep;
  }

  /** Appends the times of some of the 64 moments from {@code 64 * word} on. */
  void appendTimes(int word, long lanes, LongArrayList out) {
    int start = out.elementsCount;
    if (out.buffer.length - start < Long.SIZE) {
      out.ensureCapacity(start + Long.SIZE);
    }
    long[] buffer = out.buffer;
    int end = times.read(word, lanes, buffer, start);
    for (int at = start; at < end; at++) {
      buffer[at] = timeOrigin + buffer[at] * timeStep;
    }
    out.elementsCount = end;
  }

  /** Collects moments in order. */
  static final class Writer implements AutoCloseable {
    private final int firstPatient;
    private final int lastPatient;
    private final boolean dense;
    private final long timeOrigin;
    private final long timeStep;
    private final IntArrayList patientOfSlot = new IntArrayList();
    private final IntArrayList firstMomentOfSlot = new IntArrayList();
    private final IntArrayList slotOfBlock = new IntArrayList();
    private final PackedColumnWriter rowsOfSlot = new PackedColumnWriter();
    private final PackedColumnWriter times = new PackedColumnWriter();

    Writer(int firstPatient, int lastPatient, boolean dense, long timeOrigin, long timeStep) {
      this.firstPatient = firstPatient;
      this.lastPatient = lastPatient;
      this.dense = dense;
      this.timeOrigin = timeOrigin;
      this.timeStep = timeStep;
    }

    /** Returns the patient's slot. */
    int startPatient(int patient, int rows) {
      if (dense) {
        while (originOf(firstPatient) + firstMomentOfSlot.size() < patient) {
          addSlot(0);
        }
      } else {
        patientOfSlot.add(patient);
      }
      return addSlot(rows);
    }

    private int addSlot(int rows) {
      firstMomentOfSlot.add(times.size());
      rowsOfSlot.add(rows);
      return firstMomentOfSlot.size() - 1;
    }

    /** Adds the current patient's next distinct time, and returns its moment. */
    int add(long time) {
      if (times.size() % PackedColumn.BLOCK == 0) {
        slotOfBlock.add(firstMomentOfSlot.size() - 1);
      }
      times.add((time - timeOrigin) / timeStep);
      return times.size() - 1;
    }

    void writeTo(SealedFileWriter out) {
      int slots = firstMomentOfSlot.size();
      out.putSection(firstPatient, lastPatient, slots, times.size(), timeOrigin, timeStep);
      out.putSection(patientOfSlot.buffer, patientOfSlot.size());
      firstMomentOfSlot.add(times.size());
      out.putSection(firstMomentOfSlot.buffer, slots + 1);
      out.putSection(slotOfBlock.buffer, slotOfBlock.size());
      rowsOfSlot.writeTo(out);
      times.writeTo(out);
    }

    @Override
    public void close() {
      rowsOfSlot.close();
      times.close();
    }
  }
}
