package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.halvern.client.Correction;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The heaviest input within the limits, at a replica with the least heap that {@code up} gives. */
class SmallHeapTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static final int MOST_TAGS = 32;

  @BeforeAll
  static void shrinkHeap() throws IOException {
    Path file = CLUSTER.directory().configFile();
    Files.writeString(
        file, Files.readString(file).replace("role: site,", "role: site, heap: 512m,"));
    CLUSTER.run("down").succeeded();
    CLUSTER.run("up").succeeded();
  }

  @Test
  void aWriteOfTheMostEventsWithTheMostTagsIsSaved() {
    List<Event> events =
        Lists.transform(
            ContiguousSet.closedOpen(0, 100_000).asList(), n -> tagged("WRITTEN", n, 8));

    CLUSTER.client().write("a", events);

    assertFoundByItsTag(events.getLast());
  }

  /** Its ids might be a data set's, and its pseudonyms are not normal. */
  @Test
  void soIsSuchAPartOfACorrection() {
    List<Event> events =
        Lists.transform(
            ContiguousSet.closedOpen(0, 100_000).asList(),
            n ->
                new Event(
                        "%014d".formatted(n),
                        2,
                        false,
                        "p" + n / 50 + "\u00a0",
                        "C",
                        0,
                        Double.NaN,
                        "")
                    .with(tagged("C", n, 8).details()));

    CLUSTER.client().writePart("a", events, new Correction("heavy", List.of("a")));

    assertFoundByItsTag(events.getLast());
  }

  @Test
  void aFileOfFewButWideRowsIsSaved() {
    int rows = 16_000;
    int chars = 256;
    HalvernClient.Loaded loaded =
        CLUSTER
            .client()
            .load(
                "a",
                out -> {
                  var stream = new EventStreamWriter(out);
                  for (int n = 0; n < rows; n++) {
                    stream.write(tagged("LOADED", n, chars));
                  }
                  stream.finish();
                });

    assertThat(loaded.events()).isEqualTo(rows);
    assertFoundByItsTag(tagged("LOADED", rows - 1, chars));
  }

  private static void assertFoundByItsTag(Event event) {
    String query =
        "\"%s\" WHERE \"k7\" IN \"%s\"".formatted(event.code(), event.details().tags().get("k7"));
    Run answer =
        CLUSTER.run("query", "--json", "--timeout-ms=120000", "--wait=120s", query).succeeded();
    assertThat(answer.json().path("count").asInt()).isEqualTo(1);
  }

  /** Its tags' values are those of no other event. */
  private static Event tagged(String code, int number, int chars) {
    var random = new Random(number);
    ImmutableSortedMap.Builder<String, String> tags = ImmutableSortedMap.naturalOrder();
    for (int key = 0; key < MOST_TAGS; key++) {
      tags.put("k" + key, Strings.padEnd(number + "-" + random.nextInt(10, 100), chars, 'x'));
    }
    return new Event(code + number, 1, false, "p" + number / 50, code, 0, Double.NaN, "")
        .with(Details.NONE.withTags(tags.buildOrThrow()));
  }
}
