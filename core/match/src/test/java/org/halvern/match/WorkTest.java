package org.halvern.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.RecordCodec;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Workload;
import org.halvern.testkit.SiteEvent;
import org.junit.jupiter.api.Test;

/**
 * Counts the work of the benchmark's queries in each form, which unlike their time is the same on
 * every machine. A change that moves a figure writes the new table into work.txt, and so shows it.
 */
class WorkTest {
  private static final int PATIENTS = 80;

  /** The stores here try each code of a list in turn. */
  private static final int LONGEST_TEXT = 3_000;

  private static final int TOLERANCE_PERCENT = 5;
  private static final String ROW = "%-12s %-6s %12s %10s %12s %12s %6s";

  private final CountedTimelines reads = new CountedTimelines();
  private final MemoryNetwork network = new MemoryNetwork(events());
  private long replyBytes;

  @Test
  void everyFormDoesAsMuchWorkAsIsWrittenDown() throws IOException {
    network.stores = (_, store) -> reads.of(store);
    network.replies =
        (_, reply) -> {
          replyBytes += reply.size();
          return reply;
        };
    var workload = new Workload(1, Workload.SHAPES);
    List<String> rows = new ArrayList<>();
    rows.add(
        ROW.formatted(
            "class", "form", "events-built", "keys-read", "bytes-asked", "bytes-sent", "rounds"));
    for (QueryClass kind : QueryClass.values()) {
      List<ParsedQuery> queries =
          Workload.SHAPES.stream()
              .filter(shape -> shape.queryClass() == kind)
              .map(shape -> workload.next(shape).text())
              .filter(text -> text.length() <= LONGEST_TEXT)
              .map(ParsedQuery::parse)
              .toList();
      rows.add(row(kind, "count", queries, false, Planner.Output.NONE));
      rows.add(row(kind, "page", queries, true, Planner.Output.BREAKDOWN));
      rows.add(row(kind, "index", queries, false, Planner.Output.INDEX));
    }
    List<String> written = Resources.readLines(getClass().getResource("work.txt"), UTF_8);
    String table = "work.txt, which would now be\n" + String.join("\n", rows) + "\n";
    assertThat(written).as(table).hasSameSizeAs(rows);
    for (int row = 1; row < rows.size(); row++) {
      List<Long> now = figures(rows.get(row));
      List<Long> before = figures(written.get(row));
      for (int column = 0; column < now.size(); column++) {
        assertThat(now.get(column))
            .as(table)
            .isCloseTo(before.get(column), withinPercentage(TOLERANCE_PERCENT));
      }
    }
  }

  private String row(
      QueryClass kind,
      String form,
      List<ParsedQuery> queries,
      boolean attrition,
      Planner.Output output) {
    reads.eventsBuilt = reads.keysRead = replyBytes = 0;
    network.requests.clear();
    long rounds =
        queries.stream()
            .mapToLong(
                query ->
                    network
                        .run(MemoryNetwork.plan(query, attrition, output), Set.of())
                        .rounds()
                        .size())
            .sum();
    long asked = network.requests.stream().mapToLong(each -> RecordCodec.encode(each).size()).sum();
    return ROW.formatted(
        kind.label(), form, reads.eventsBuilt, reads.keysRead, asked, replyBytes, rounds);
  }

  private static List<Long> figures(String row) {
    return Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .splitToStream(row)
        .skip(2)
        .map(Long::valueOf)
        .toList();
  }

  /** A chronic patient would take minutes in these lists. */
  private static List<SiteEvent> events() {
    var population = new Population(1, List.of("a", "b", "c", "d", "e", "f"), PATIENTS);
    List<SiteEvent> events = new ArrayList<>();
    IntStream.range(0, PATIENTS)
        .filter(patient -> IntStream.of(population.chronicPatients()).noneMatch(c -> c == patient))
        .mapToObj(population::fragments)
        .forEach(
            fragments ->
                fragments.forEach(
                    (site, some) -> some.forEach(event -> events.add(new SiteEvent(site, event)))));
    return events;
  }
}
