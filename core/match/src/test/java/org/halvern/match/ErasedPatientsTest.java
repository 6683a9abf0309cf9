package org.halvern.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Merge;
import org.halvern.match.merge.Part;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.Workers;
import org.halvern.model.DirectoryBuilder;
import org.halvern.model.RangeLists;
import org.halvern.model.Ranges;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;

class ErasedPatientsTest {
  @Test
  void aMissingSitesErasedAndUnusedPlacesAreNotUndetermined() {
    DirectoryBuilder everyone = new DirectoryBuilder();
    RangeLists site = new RangeLists();
    byte[] erased = Ranges.erased("p2".getBytes(UTF_8));
    for (byte[] name : List.of("p1".getBytes(UTF_8), erased, new byte[0], "p3".getBytes(UTF_8))) {
      everyone.add(site, name);
    }
    Merge merge =
        new Merge(
            MemoryNetwork.plan(ParsedQuery.parse("\"A\" THEN \"B\""), false, Planner.Output.NONE),
            new Snapshot(
                "1", 1, ImmutableSortedMap.of("a", new SiteVersion(1, 1, 0, List.of(), 4)), 0),
            everyone.build(Map.of("a", site.view(4)), everyone.patientCount()),
            _ -> Map.of(),
            Workers.THIS_THREAD,
            Strategy::cheapest,
            () -> 0);
    assertThat(merge.run(new Part(0, Ranges.COUNT, Set.of("a"), false, 7)).undetermined())
        .isEqualTo(2);
  }
}
