package org.halvern.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSortedMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuessedVariantsTest {
  /** Twelve keys overfill the table of shapes, and many codes share the slots of guesses. */
  @ParameterizedTest
  @CsvSource({"1, 2", "3, 5", "12, 5", "3, 30000"})
  void everyEventComesBack(int keys, int codes) throws IOException {
    var random = new Random(keys + codes);
    List<Event> events = Stream.generate(() -> any(random, keys, codes)).limit(30_000).toList();

    assertThat(EventStream.decode(encode(events, 1))).isEqualTo(events);
    assertThat(HashMultiset.create(EventStream.decode(encode(events, 2))))
        .isEqualTo(HashMultiset.create(events));
  }

  @Test
  void tagsThatFollowFromTheCodeTakeNoBytes() throws IOException {
    int few = encode(withTagsOfCode(1), 1).length;
    assertThat(encode(withTagsOfCode(20), 1).length).isLessThan(few + few / 10);
  }

  @Test
  void damageBehindValidChecksumsGivesValidEventsOrARefusal() throws IOException {
    var random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      byte[] whole = encode(Stream.generate(() -> any(random, 2, 2)).limit(6).toList(), 1);
      byte[] stream =
          EventStreamTest.damaged(whole, random, () -> random.nextInt(1 << random.nextInt(9)));
      List<Event> events;
      try {
        events = EventStream.decode(stream);
      } catch (Refusal _) {
        refused++;
        continue;
      }
      for (Event event : events) {
        assertThat(EventFields.check(event).details().tags().keySet().asList())
            .isSorted()
            .doesNotHaveDuplicates();
      }
    }
    assertThat(refused).isBetween(500, 9_500);
  }

  private static List<Event> withTagsOfCode(int count) {
    return IntStream.range(0, 5000)
        .mapToObj(
            row -> {
              var tags = new TreeMap<String, String>();
              tags.put("a", "own" + row);
              IntStream.range(0, count).forEach(key -> tags.put("k" + key, key + "of" + row % 7));
              return new Event("e" + row, 1, false, "p", "C" + row % 7, row, Double.NaN, "")
                  .with(Details.NONE.withTags(ImmutableSortedMap.copyOfSorted(tags)));
            })
        .toList();
  }

  private static Event any(Random random, int keys, int codes) {
    var tags = new TreeMap<String, String>();
    boolean isWide = random.nextInt(20) == 0;
    for (int key = 0; key < (isWide ? EventFields.MAX_TAGS : keys); key++) {
      if (isWide || random.nextBoolean()) {
        tags.put("k" + key, List.of("x", "x", "é", "long".repeat(20)).get(random.nextInt(4)));
      }
    }
    Details details =
        Details.NONE
            .withTags(ImmutableSortedMap.copyOfSorted(tags))
            .withSource(random.nextBoolean() ? "s" : "t");
    if (random.nextInt(10) == 0) {
      return Event.retraction("r" + random.nextInt(), 1).with(details);
    }
    String code = "C" + random.nextInt(codes);
    if (random.nextBoolean()) {
      details = details.withRowCodes(List.of("O" + random.nextInt(2), code));
    }
    if (random.nextInt(4) == 0) {
      details = details.withBound(new Bound(Bound.Kind.RANGE, 2 + random.nextInt(2)));
    }
    return new Event(
        "e" + random.nextInt(),
        1,
        false,
        "p",
        code,
        0,
        1,
        "",
        details.withDating(0, random.nextBoolean()));
  }

  private static byte[] encode(List<Event> events, int writers) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var first = EventStreamWriter.ofDataSet(bytes);
    List<EventSink> sinks = writers == 1 ? List.of(first) : List.of(first, first.addWriter());
    for (int place = 0; place < events.size(); place++) {
      sinks.get(place % writers).write(events.get(place));
    }
    first.finish();
    return bytes.toByteArray();
  }
}
