package org.halvern.match.merge;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.SummaryTask;
import org.halvern.match.wire.Task;

/** Cuts what one site is asked in one round into tasks that are short, and within one lane. */
final class Questions {

  /** A task, and the slot of each patient in it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Slice(Scatter.Job job, int[] slots) {}

  private final String site;
  private final int[] laneBorders;
  private final SummaryTask.Builder task;
  private final int slicePatients;
  private final List<Slice> slices = new ArrayList<>();
  private final IntArrayList slots = new IntArrayList();
  private final ByteSink patients = new ByteSink();
  private final ByteSink questions = new ByteSink();
  private int lane;
  private int lastLocal;

  Questions(String site, int[] laneBorders, SummaryTask pattern, int slicePatients) {
    this.site = site;
    this.laneBorders = laneBorders;
    task = pattern.toBuilder();
    this.slicePatients = slicePatients;
  }

  /** Adds a later patient, and returns where to write what is asked about them. */
  ByteSink add(int local, int slot, int worthReading) {
    if (slots.size() == slicePatients || local >= laneBorders[lane + 1]) {
      endSlice();
      while (local >= laneBorders[lane + 1]) {
        lane++;
      }
    }
    slots.add(slot);
    patients.writeUnsigned(local - lastLocal).writeByte(worthReading);
    lastLocal = local;
    return questions;
  }

  List<Slice> finish() {
    endSlice();
    return slices;
  }

  private void endSlice() {
    if (!slots.isEmpty()) {
      task.setQuestions(questions.toByteString())
          .setPatientCount(slots.size())
          .setPatients(patients.toByteString());
      slices.add(
          new Slice(
              new Scatter.Job(site, lane, Task.newBuilder().setSummary(task).build()),
              slots.toArray()));
      slots.elementsCount = 0;
      patients.clear();
      questions.clear();
      lastLocal = 0;
    }
  }
}
