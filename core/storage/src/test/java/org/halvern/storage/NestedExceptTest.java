package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NestedExceptTest {
  private static final StoreOptions OPTIONS = new StoreOptions(5000, 8000, 8 << 20, false);

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rowsOfSeveralCodesDoNotMultiplyTheWorkOfEachLevel(@TempDir Path folder) {
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.load(store, 1, Fixtures.bulk(folder.resolve("bulk"), row("p0"), OPTIONS));
      Fixtures.apply(store, 2, row("p1"));
      try (StoreView view = store.view(2, List.of())) {
        Selector selector = new Selector.Code("A");
        for (int level = 1; level <= 64; level++) {
          Selector high = new Selector.AnyOf(List.of(over("A", level), over("B", level + 0.5)));
          selector = new Selector.Except(high, selector);
          long[] holders = new long[1];
          view.select(selector).markPatients(0, 2, holders);
          assertThat(Long.bitCount(holders[0])).isEqualTo(level % 2 == 0 ? 2 : 0);
        }
      }
    }
  }

  @Test
  void nestedExceptsFindWhatAScanFinds(@TempDir Path folder) {
    var data = new RandomData(1, 200);
    List<Event> events = new ArrayList<>();
    for (int row = 0; row < 200; row++) {
      List<String> codes =
          Stream.generate(() -> code(data.random)).limit(1 + row % 3).distinct().toList();
      Details details = codes.size() == 1 ? Details.NONE : Details.NONE.withRowCodes(codes);
      for (String code : codes) {
        events.add(new Event(row + code, 1, false, "p" + row, code, row, row % 10, "", details));
      }
    }
    try (EventStore store = EventStore.create(folder.resolve("work"), OPTIONS)) {
      Fixtures.load(
          store, 1, Fixtures.bulk(folder.resolve("bulk"), events.subList(0, 200), OPTIONS));
      Fixtures.apply(store, 2, events.subList(200, events.size()));
      try (StoreView view = store.view(2, List.of())) {
        for (int i = 0; i < 200; i++) {
          Selector selector =
              new Selector.Except(new Selector.Prefix(""), selector(4, data.random));
          ViewCheck.checkSelector(view, events, selector, data);
        }
      }
    }
  }

  private static String code(SplittableRandom random) {
    return "C" + random.nextInt(4);
  }

  private static Selector selector(int depth, SplittableRandom random) {
    return switch (depth == 0 ? 0 : 1 + random.nextInt(5)) {
      case 0 -> over(code(random), random.nextInt(5));
      case 1 -> new Selector.Dated(selector(depth - 1, random), random.nextInt(100), 200, false);
      case 2, 3 ->
          new Selector.AnyOf(
              List.of(selector(depth - 1, random), selector(random.nextInt(depth), random)));
      default -> new Selector.Except(selector(depth - 1, random), selector(depth - 1, random));
    };
  }

  private static Selector over(String code, double threshold) {
    return new Selector.Valued(
        new Selector.Code(code), Comparison.GREATER, threshold, new Selector.Unit.Any());
  }

  private static List<Event> row(String patient) {
    Details both = Details.NONE.withRowCodes(List.of("A", "B"));
    return Stream.of("A", "B")
        .map(code -> new Event(patient + code, 1, false, patient, code, 0, 900, "", both))
        .toList();
  }
}
