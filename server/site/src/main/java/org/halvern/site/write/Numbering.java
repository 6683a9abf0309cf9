package org.halvern.site.write;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.NewPatients;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.StagedLoads;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientNumbers;
import org.halvern.storage.PatientTable;

/** Has the site's log number the patients of a load. Live writes number theirs as they apply. */
public record Numbering(SiteLog log, SiteState state, MemoryLimit limit) implements PatientNumbers {
  /** The ledger covers each slice before the next, so a live write waits behind one at most. */
  private static final int SLICE_CHARS = 200_000;

  private static final Duration SLICE_TIMEOUT = Duration.ofSeconds(60);

  @Override
  public int[] numbersOf(List<String> names) {
    PatientTable known = state.contents().store().patients();
    Iterator<String> unknown =
        names.stream().filter(name -> known.numberOf(name) == PatientTable.ABSENT).iterator();
    while (unknown.hasNext()) {
      NewPatients.Builder slice = NewPatients.newBuilder();
      for (int chars = 0; chars < SLICE_CHARS && unknown.hasNext(); ) {
        String name = unknown.next();
        slice.addNames(name);
        chars += name.length();
      }
      // Each load was found to fit alone, but several may be under way.
      limit.requireRoomForPatients(known, 0);
      Deadline deadline = Deadline.after(SLICE_TIMEOUT);
      Mark mark = log.record(Command.newBuilder().setNewPatients(slice), deadline);
      log.siblings().cover(mark, deadline);
      log.replica().await(mark, deadline.left());
    }
    int[] numbers =
        names.stream().mapToInt(state.contents().store().patients()::numberOf).toArray();
    if (Ints.contains(numbers, PatientTable.ABSENT)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, StagedLoads.ERASED_MEANWHILE);
    }
    return numbers;
  }
}
