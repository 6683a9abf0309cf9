package org.halvern.site.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Ranges;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.MergedAway;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.PatientTable;

/**
 * The records that loads have merged. A merge outlasts its source, as snapshots and withdrawals do,
 * until a load parts the records. One thread changes them; any may read.
 */
public final class KeptMerges {
  private volatile ImmutableSet<Merge> all;

  KeptMerges(List<Merge> saved) {
    all = ImmutableSet.copyOf(saved);
  }

  public Set<Merge> all() {
    return all;
  }

  /** Where older versions have the events that merges have since given to erased patients. */
  public List<MergedAway> intoErased(PatientTable table, Withdrawals list) {
    ListMultimap<ByteString, Merge> byRecord =
        Multimaps.index(intoErased(list), Merge::getRecordKey);
    Map<List<String>, MergedAway.Builder> found = new LinkedHashMap<>();
    for (int number = 0; !byRecord.isEmpty() && number < table.nextNumber(); number++) {
      byte[] name = table.utf8Of(number);
      if (!Ranges.isErased(name)) {
        var key = ByteString.copyFrom(Withdrawals.keysOf(List.of(new String(name, UTF_8))));
        for (Merge merge : byRecord.get(key)) {
          found
              .computeIfAbsent(
                  sourcesOf(merge), names -> MergedAway.newBuilder().addAllSources(names))
              .addPatients(number);
        }
      }
    }
    return found.values().stream().map(MergedAway.Builder::build).toList();
  }

  /** A record that its server has deleted still names the survivor of that time. */
  private Iterable<Merge> intoErased(Withdrawals list) {
    ListMultimap<ByteString, Merge> bySurvivor =
        Multimaps.index(
            Sets.filter(all, merge -> !merge.getSurvivorKey().isEmpty()), Merge::getSurvivorKey);
    return Traverser.<Merge>forGraph(merge -> bySurvivor.get(merge.getRecordKey()))
        .breadthFirst(
            bySurvivor.values().stream()
                .filter(
                    merge -> list.entryOf(merge.getSurvivorKey().asReadOnlyByteBuffer()).isErased())
                .toList());
  }

  private static List<String> sourcesOf(Merge merge) {
    return Stream.concat(Stream.of(merge.getSource()), merge.getFormerSourcesList().stream())
        .flatMap(name -> Stream.of(Sources.rowsOf(name).stored(), SourceNames.correctionsOf(name)))
        .toList();
  }

  synchronized void noteAdopted(SourceChange change) {
    if (change.getMergesCount() + change.getPartedCount() > 0) {
      all =
          ImmutableSet.<Merge>builder()
              .addAll(Sets.difference(all, Set.copyOf(change.getPartedList())))
              .addAll(change.getMergesList())
              .build();
    }
  }
}
