package org.halvern.storage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;

/** Compares every way of reading a view with the events that should be live in it. */
final class ViewCheck {
  private ViewCheck() {}

  static List<Event> export(StoreView view) {
    List<Event> exported = new ArrayList<>();
    view.export(exported::add);
    return byId(exported);
  }

  static List<Event> byId(List<Event> events) {
    return events.stream().sorted(Comparator.comparing(Event::id)).toList();
  }

  static void check(StoreView view, List<Event> live, RandomData data) {
    assertThat(export(view)).isEqualTo(byId(live));
    assertThat(view.codes().stream().map(CodeUsage::code).toList())
        .isEqualTo(live.stream().map(Event::code).distinct().sorted().toList());
    for (int i = 0; i < 3; i++) {
      checkCode(view, live, data.named());
      checkSelector(view, live, data.selector(data.random.nextInt(4)), data);
    }
  }

  private static void checkCode(StoreView view, List<Event> live, Selector.Named code) {
    List<Event> named = live.stream().filter(event -> ModelStore.accepts(code, event)).toList();
    assertThat(view.hasEvents(code)).isEqualTo(!named.isEmpty());
    assertThat(view.units(code))
        .isEqualTo(
            named.stream()
                .filter(Event::hasValue)
                .collect(groupingBy(Event::code, mapping(Event::unit, toSet()))));
  }

  private static void checkSelector(
      StoreView view, List<Event> live, Selector selector, RandomData data) {
    Map<Integer, TreeSet<Long>> expected =
        live.stream()
            .filter(event -> ModelStore.accepts(selector, event))
            .collect(
                groupingBy(
                    event -> RandomData.number(event.patient()),
                    mapping(Event::time, toCollection(TreeSet::new))));
    Timelines.Selection selection = view.select(selector);
    assertThat(selection.estimatedEvents()).isNotNegative();
    boolean whole = data.random.nextBoolean();
    int from = whole ? 0 : data.random.nextInt(data.patients) & -64;
    int to = whole ? data.patients : data.random.nextInt(from, data.patients) + 1;
    long[] words = new long[(to + 63) / 64];
    selection.markPatients(from, to, words);
    BitSet marked = BitSet.valueOf(words);
    assertThat(marked.get(from, to).cardinality()).isEqualTo(marked.cardinality());

    int stride = data.pick(List.of(1, 1, 2, 30));
    Timelines.Cursor cursor =
        selection.cursor(
            java.util.stream.IntStream.range(from, to).toArray(), Timelines.Extent.ALL);
    var instants = new LongArrayList();
    for (int patient = from; patient < to; patient += 1 + data.random.nextInt(stride)) {
      cursor.read(patient, instants);
      long[] times =
          expected.getOrDefault(patient, new TreeSet<>()).stream().mapToLong(t -> t).toArray();
      if (!Arrays.equals(instants.toArray(), times) || (times.length > 0 && !marked.get(patient))) {
        assertThat(instants.toArray()).as("patient %d, %s", patient, selector).isEqualTo(times);
        assertThat(marked.get(patient)).as("patient %d marked, %s", patient, selector).isTrue();
      }
    }
  }
}
