package org.halvern.match.cells;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.halvern.match.eval.Scratch;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Slice;
import org.halvern.model.Cancellation;
import org.halvern.model.Times;

/**
 * The sites' {@link CellSection}s of one range, and which of them hold a summary of each patient. A
 * patient is named by their place among those who were asked about. For one thread.
 */
public final class ReceivedCells {
  /** Takes the verdict on a patient whom only one site has a part of. */
  public interface Verdicts {
    /**
     * @param startDay the 00:00 UTC before a member's earliest match, if the form gives it
     */
    void take(int patient, int goals, long startDay);
  }

  /** Tests lower it, so that a few patients take several slices. No answer depends on it. */
  private static final String SLICE_LONGS_PROPERTY = "halvern.match.sliceLongs";

  /** Its blocks have a summary of each of the patients. */
  private record Section(int source, Slice blocks, IntArrayList patients) {}

  final CellForm form;
  final long[] births;

  /** By patient, how many sections have a summary of them. */
  private final int[] counts;

  private final List<Section> sections = new ArrayList<>();
  private int[] alone = {};

  /** What all summaries would take, once they are read. */
  private long longs;

  public ReceivedCells(CellForm form, int patients) {
    this.form = form;
    counts = new int[patients];
    births = new long[form.testsAges() ? patients : 0];
    Arrays.fill(births, MaskSearch.NO_BIRTH);
  }

  /**
   * Adds one source's section.
   *
   * @param asked in [from, to), the patients whom that source was asked about
   */
  public void add(
      int source,
      ByteSource in,
      int[] asked,
      int from,
      int to,
      IntPredicate isAlone,
      Verdicts verdicts) {
    IntArrayList patients = new IntArrayList(to - from + 1);
    int[] shared = patients.buffer;
    alone = alone.length < shared.length ? new int[shared.length] : alone;
    int count = 0;
    for (int at = from; at < to; at++) {
      shared[count] = asked[at];
      alone[at - from - count] = asked[at];
      count += isAlone.test(asked[at]) ? 0 : 1;
    }
    readVerdicts(in.readSized().reader(), to - from - count, verdicts);
    ByteSource ofBirths = in.readSized().reader();
    for (int at = 0; form.testsAges() && at < count; at++) {
      births[shared[at]] = Math.min(births[shared[at]], CellSection.readBirth(ofBirths));
    }
    for (int at = 0; at < count; at++) {
      counts[shared[at]]++;
    }
    longs += Summaries.longsFor(form, count, in.readUnsigned());
    patients.elementsCount = count;
    sections.add(new Section(source, in.rest(), patients));
  }

  private void readVerdicts(ByteSource in, int count, Verdicts verdicts) {
    long day = 0;
    for (int at = 0; at < count; at++) {
      int code = in.readInt();
      day += ByteSource.unzigzag(code / (form.goals + 1));
      verdicts.take(alone[at], code % (form.goals + 1), day * Times.SECONDS_PER_DAY);
    }
  }

  /** How many patients are read at a time, so that they take about half of a thread's share. */
  private int patientsPerSlice() {
    long slices = 1 + longs / Long.getLong(SLICE_LONGS_PROPERTY, Scratch.SHARE_LONGS / 2);
    return (int) Math.max(1, Math.ceilDiv(counts.length, slices));
  }

  /** Reads the summaries of the patients from one on, and returns the first that it left. */
  int readSlice(int from, Summaries summaries, Scratch scratch) {
    int to = Math.min(counts.length, from + patientsPerSlice());
    summaries.begin(form, from, to, counts);
    for (int number = 0; number < sections.size(); number++) {
      Cancellation.check();
      Section section = sections.get(number);
      summaries.add(
          form,
          number,
          section.blocks.reader(),
          section.patients.buffer,
          section.patients.size(),
          scratch);
    }
    return to;
  }

  /** By section, the array that holds it. */
  byte[][] messages() {
    return sections.stream().map(section -> section.blocks.array()).toArray(byte[][]::new);
  }

  int sourceOf(int section) {
    return sections.get(section).source;
  }
}
