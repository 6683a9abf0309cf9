package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.nio.file.Path;
import org.halvern.model.Details;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.Events;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.EventStore;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.PatientNumbers;
import org.halvern.storage.StoreOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadMemoryTest {
  /** Room for 1,046 new events. */
  private static final MemoryLimit LIMIT = new MemoryLimit(15_000);

  @TempDir Path folder;
  private EventStore store;
  private LoadMemory memory;

  @BeforeEach
  void open() {
    store = EventStore.create(folder.resolve("store"), StoreOptions.defaults());
    memory = new LoadMemory(LIMIT, () -> store);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aLoadThatCannotFitAloneIsRefusedForGood() {
    try (var load = memory.new Reservation()) {
      assertThat(outcome(load, 600)).isEqualTo("fits");
      assertThat(outcome(load, 1000)).isEqualTo("fits");
      assertThat(outcome(load, 1100)).isEqualTo("never");
    }
  }

  @Test
  void aLoadWaitsForOthersAndARefusalTakesNothing() {
    try (var second = memory.new Reservation();
        var third = memory.new Reservation()) {
      var first = memory.new Reservation();
      first.growTo(600);
      assertThat(outcome(second, 600)).isEqualTo("later");
      assertThat(outcome(third, 400)).isEqualTo("fits");

      first.close();
      first.close();
      assertThat(outcome(second, 700)).isEqualTo("later");
      assertThat(outcome(second, 600)).isEqualTo("fits");
    }
  }

  @Test
  void aStagedLoadCountsUntilItIsDropped() {
    Path files = folder.resolve("upload");
    PatientNumbers numbers = names -> names.stream().mapToInt(store.patients()::number).toArray();
    try (var writer = new BulkWriter(files, numbers, StoreOptions.defaults())) {
      Events.many("e", 600).forEach(writer::add);
      writer.finish();
    }
    try (var load = memory.new Reservation()) {
      try (var _ = store.prepare(files)) {
        assertThat(outcome(load, 600)).isEqualTo("later");
      }
      assertThat(outcome(load, 600)).isEqualTo("fits");
    }
  }

  @Test
  void aLoadCountsAtWhatItsTagsMakeIt() {
    Path files = folder.resolve("upload");
    PatientNumbers numbers = names -> names.stream().mapToInt(store.patients()::number).toArray();
    try (var load = memory.new Reservation();
        var writer = new BulkWriter(files, numbers, StoreOptions.defaults())) {
      assertThat(outcome(load, 600)).isEqualTo("fits");
      writer.chargeTo(load::holdWritten);
      for (Event event : Events.many("e", 600)) {
        var tags = ImmutableSortedMap.of("standard_id", "OMOP:" + event.time());
        writer.add(event.with(Details.NONE.withTags(tags)));
      }
      assertThatThrownBy(writer::finish).hasMessageContaining("larger machines");
    }
  }

  private static String outcome(LoadMemory.Reservation load, long events) {
    try {
      load.growTo(events);
      return "fits";
    } catch (Refusal refusal) {
      if (refusal.code() == ErrorCode.SHORT_OF_MEMORY) {
        return "later";
      }
      assertThat(refusal.kind()).isEqualTo(Refusal.Kind.TOO_LARGE);
      return "never";
    }
  }
}
