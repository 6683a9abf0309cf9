package org.halvern.gateway.codes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsCall;
import org.junit.jupiter.api.Test;

class CodeTotalsTest {
  private static final SiteVersion VERSION = new SiteVersion(1, 1, 0, List.of(), 100);
  private static final Snapshot SNAPSHOT =
      new Snapshot("1", 1, ImmutableSortedMap.of("a", VERSION, "b", VERSION), 0);

  private static StoredCodes.Code code(String text, int patients) {
    return StoredCodes.Code.newBuilder().setCode(text).setPatients(patients).build();
  }

  /** One common code, and nine rare ones. */
  private static Optional<Totals> totalsOf(String site) {
    StoredCodes.Builder codes = StoredCodes.newBuilder();
    for (int i = 0; i < 10; i++) {
      codes.addCodes(code(site + i, i == 0 ? 50 : 1));
    }
    return Optional.of(
        Totals.newBuilder()
            .setVersion(SiteCalls.encode(VERSION))
            .setCodes(codes.build().toByteString())
            .build());
  }

  private static CodeTotals summed(int roomForCodes, Function<String, Optional<Totals>> read) {
    CodeTotals totals = new CodeTotals(roomForCodes * TotalsCall.heapBytes("a0", Map.of()));
    totals.addAll(SNAPSHOT.sites().keySet(), read);
    return totals;
  }

  @Test
  void oneSitesRareCodesDoNotCrowdOutAnothersCommonOnes() {
    NetworkCodes codes = summed(5, CodeTotalsTest::totalsOf).sum();
    assertThat(codes.table.codes).contains("a0", "b0").hasSize(5);
    assertThat(codes.partialSites).containsExactly("a", "b");
    assertThat(codes.lacking(SNAPSHOT)).isEmpty();
  }

  @Test
  void aSiteWhoseCommonCodesHaveNoRoomIsLacking() {
    assertThat(summed(1, CodeTotalsTest::totalsOf).sum().lacking(SNAPSHOT)).containsExactly("b");
  }

  @Test
  void hospitalsThatShareMostOfTheirCodesFitASmallGateway() {
    int shared = 276_000;
    int own = 20_000;
    Map<String, Totals> sites = new HashMap<>();
    for (String site : List.of("a", "b", "c")) {
      StoredCodes.Builder codes = StoredCodes.newBuilder();
      for (int i = 0; i < shared + own; i++) {
        var code =
            code((i < shared ? "SNOMED:" : site + ":") + (10_000_000 + i), i < 9000 ? 90 : 2);
        codes.addCodes(
            i % 50 > 0
                ? code
                : code.toBuilder()
                    .putPatientsByUnit(site, 2)
                    .putPatientsByUnit("mg", site.charAt(0))
                    .setEvents(i)
                    .build());
      }
      sites.put(site, Totals.newBuilder().setCodes(codes.build().toByteString()).build());
    }
    CodeTotals totals = new CodeTotals((512 << 20) / 8);
    totals.addAll(sites.keySet(), site -> Optional.ofNullable(sites.get(site)));

    NetworkCodes sum = totals.sum();
    assertThat(sum.partialSites).isEmpty();
    assertThat(sum.table.codes.size()).isEqualTo(shared + 3 * own);
    assertThat(sum.table.usage(sum.table.codes.search("SNOMED:10000050")))
        .isEqualTo(
            new StoredCode(ImmutableMap.of("a", 2L, "b", 2L, "c", 2L, "mg", 99L), 270, 150, 90));
    assertThat(sum.table.usage(sum.table.codes.search("c:10295999")))
        .isEqualTo(new StoredCode(ImmutableMap.of(), 2, 0, 2));
  }

  /** Or the same version, fetched again, would seem to be in the sum already. */
  @Test
  void totalsThatCannotBeReadHaveNoVersionInTheSum() {
    CodeTotals totals = summed(99, site -> site.equals("a") ? totalsOf(site) : Optional.empty());
    assertThat(totals.versions()).containsOnlyKeys("a");
  }
}
