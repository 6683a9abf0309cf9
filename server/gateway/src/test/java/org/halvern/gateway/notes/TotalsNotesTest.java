package org.halvern.gateway.notes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.halvern.language.ParsedQuery;
import org.halvern.model.Directory;
import org.halvern.model.NameList;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.SortedNames;
import org.halvern.model.query.Threshold;
import org.halvern.node.summaries.FutureEvents;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SiteTrends;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.Trend;
import org.junit.jupiter.api.Test;

/** Many sites, of which s7 has lost its feeds and s8 never had them. */
class TotalsNotesTest {
  private static final int SITES = 300;
  private static final int CODES = 1000;
  private static final int JANUARY = 2024 * 12;
  private static final long EVENTS = 1_000_000;

  private final Map<String, SiteVersion> versions = new TreeMap<>();
  private final Map<String, Integer> unlisted = new HashMap<>();

  private long futureEvents;

  TotalsNotesTest() {
    IntStream.range(0, SITES).forEach(site -> versions.put("s" + site, version(1, EVENTS)));
  }

  private static SiteVersion version(long number, long rowsChanged) {
    return new SiteVersion(number, number, 0, List.of(), List.of(), 5000, rowsChanged, 0, false);
  }

  private static Trend.Builder trend(int patients, int months) {
    int last = JANUARY + months - 1;
    return Trend.newBuilder()
        .setPatients(patients)
        .setFirstMonth(JANUARY)
        .setLastMonth(last)
        .setEvents((long) patients * months)
        .setRecentEvents(patients * 6L)
        .setRecentPatientMonths(21 * 6)
        .addAllLastCrowded(Collections.nCopies(11, last));
  }

  private Optional<Totals> totalsOf(String site) {
    SiteTrends.Builder trends =
        SiteTrends.newBuilder()
            .setSite(trend(5000, 12))
            .setFutureEvents(futureEvents)
            .addFuture(
                FutureEvents.newBuilder().setCode(name(500)).setPatients(1).setLastDayOfAny(100))
            .setMostUnlistedPatients(unlisted.getOrDefault(site, 0));
    for (int code = 0; code < CODES && !site.equals("s8"); code++) {
      trends.addCodes(trend(2000 - code, site.equals("s7") ? 6 : 12).setCode(name(code)));
    }
    return Optional.of(
        Totals.newBuilder()
            .setVersion(SiteCalls.encode(version(1, EVENTS)))
            .setEvents(EVENTS)
            .setTrends(trends.build().toByteString())
            .build());
  }

  private static String name(int code) {
    return "C%03d".formatted(code);
  }

  private NetworkTrends watching(int codes) {
    var names = new NameList();
    for (int code = 0; code < CODES; code++) {
      byte[] utf8 = name(code).getBytes(UTF_8);
      names.add(utf8, 0, utf8.length);
    }
    var all = new SortedNames(names, SortedNames.orderOf(names));
    long bytes = (long) codes * SITES * SiteColumns.BYTES_PER_ROW;
    return new NetworkTrends(
        all, place -> -place, Set.copyOf(versions.keySet()), this::totalsOf, bytes);
  }

  private String notes(NetworkTrends trends, Threshold threshold, String code) {
    Snapshot snapshot =
        new Snapshot(
            "s",
            1,
            ImmutableSortedMap.copyOf(versions),
            0,
            Snapshot.CURRENT_RULES,
            new Directory.Place(0, 0, 0));
    return new TotalsNotes(
            trends, snapshot, threshold, ParsedQuery.parse("LAST (\"" + code + "\")").codeUses())
        .sentences(Map.of(), false, 0)
        .toString();
  }

  @Test
  void aSmallHeapWatchesTheCommonestCodes() {
    NetworkTrends trends = watching(100);
    assertThat(notes(trends, Threshold.ANYONE, "C099"))
        .contains("site s7 after 2024-06", "at site s8,");
    assertThat(notes(trends, Threshold.ANYONE, "C100")).isEqualTo("[]");
  }

  @Test
  void aListTooLongToReadIsJudgedByItsCommonestCodes() {
    NetworkTrends trends = watching(CODES);
    for (Threshold threshold : List.of(Threshold.ANYONE, new Threshold(11, 10, 1))) {
      assertThat(notes(trends, threshold, "C*")).contains("site s7 after 2024-06", "at site s8,");
    }
  }

  @Test
  void aLongListIsJudgedAsOneCode() {
    String list =
        IntStream.range(0, 200).mapToObj(TotalsNotesTest::name).collect(joining("\" OR \""));
    assertThat(notes(watching(CODES), Threshold.ANYONE, list))
        .containsOnlyOnce("site s7")
        .contains("the list of 200 codes from \"C000\" to \"C199\"");
  }

  @Test
  void aNetworkWhoseDatesAreMostlyInTheFutureIsNotToldSo() {
    futureEvents = 5000;
    assertThat(notes(watching(10), Threshold.ANYONE, "C500")).contains("after today");
    futureEvents = EVENTS;
    assertThat(notes(watching(10), Threshold.ANYONE, "C500")).isEqualTo("[]");
  }

  @Test
  void aCodeThatASiteHadNoRoomToListIsNotLacking() {
    unlisted.put("s8", 300);
    assertThat(notes(watching(10), Threshold.ANYONE, "C001")).contains("s7").doesNotContain("s8");
  }

  @Test
  void aSiteThatHasChangedMuchSinceItsTotalsIsNotJudged() {
    NetworkTrends trends = watching(10);
    versions.put("s7", version(2, EVENTS + EVENTS / 2));
    versions.put("s8", version(2, EVENTS + 1));
    assertThat(notes(trends, Threshold.ANYONE, "C001")).contains("s8").doesNotContain("s7");
  }
}
