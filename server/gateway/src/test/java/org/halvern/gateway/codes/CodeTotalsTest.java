package org.halvern.gateway.codes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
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
    CodeTotals totals = new CodeTotals(roomForCodes * TotalsCall.heapBytes(code("a0", 50)));
    totals.addAll(SNAPSHOT.sites().keySet(), read);
    return totals;
  }

  @Test
  void oneSitesRareCodesDoNotCrowdOutAnothersCommonOnes() {
    NetworkCodes codes = summed(5, CodeTotalsTest::totalsOf).sum();
    assertThat(codes.byCode).containsKeys("a0", "b0").hasSize(5);
    assertThat(codes.partialSites).containsExactly("a", "b");
    assertThat(codes.lacking(SNAPSHOT)).isEmpty();
  }

  @Test
  void aSiteWhoseCommonCodesHaveNoRoomIsLacking() {
    assertThat(summed(1, CodeTotalsTest::totalsOf).sum().lacking(SNAPSHOT)).containsExactly("b");
  }

  /** Or the same version, fetched again, would seem to be in the sum already. */
  @Test
  void totalsThatCannotBeReadHaveNoVersionInTheSum() {
    CodeTotals totals = summed(99, site -> site.equals("a") ? totalsOf(site) : Optional.empty());
    assertThat(totals.versions()).containsOnlyKeys("a");
  }
}
