package org.halvern.site.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Ranges;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.IdChange;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.MergedAway;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.PatientTable;

/**
 * The records that loads have merged or renamed. A merge outlasts its source, as snapshots and
 * withdrawals do, until a load parts the records. One thread changes them; any may read.
 */
public final class KeptMerges {
  private volatile ImmutableSet<Merge> all;

  private volatile ImmutableSet<IdChange> idChanges;

  KeptMerges(List<Merge> saved, List<IdChange> savedIdChanges) {
    idChanges = ImmutableSet.copyOf(savedIdChanges);
    all = ImmutableSet.copyOf(saved);
  }

  public Set<Merge> all() {
    return all;
  }

  public Set<IdChange> idChanges() {
    return idChanges;
  }

  public static boolean linksRecords(SourceChange change) {
    return change.getMergesCount() > 0 || change.hasIdChange();
  }

  /**
   * Where older versions have the events that merges and changes of ids have since given to erased
   * patients.
   */
  public List<MergedAway> intoErased(String site, PatientTable table, Withdrawals list) {
    ListMultimap<ByteString, Merge> byRecord =
        Multimaps.index(intoErased(list), Merge::getRecordKey);
    SetMultimap<List<String>, Integer> found = LinkedHashMultimap.create();
    forEachNamed(
        IntStream.range(0, byRecord.isEmpty() ? 0 : table.nextNumber()),
        table,
        (name, number) ->
            byRecord.get(keyOf(name)).forEach(merge -> found.put(sourcesOf(merge), number)));
    for (IdChange change : Sets.filter(idChanges, sure -> sure.getFormerSourcesCount() > 0)) {
      List<String> sources = storedNamesOf(change.getFormerSourcesList().stream());
      forEachNamed(
          BitSet.valueOf(change.getPatients().toByteArray()).stream(),
          table,
          (name, number) -> {
            String renamed = Texts.underOtherIds(name, site);
            if (list.erases(renamed)
                || (!byRecord.isEmpty() && byRecord.containsKey(keyOf(renamed)))) {
              found.put(sources, number);
            }
          });
    }
    return found.keySet().stream()
        .map(
            sources ->
                MergedAway.newBuilder()
                    .addAllSources(sources)
                    .addAllPatients(found.get(sources))
                    .build())
        .toList();
  }

  private static void forEachNamed(
      IntStream numbers, PatientTable table, ObjIntConsumer<String> action) {
    numbers.forEach(
        number -> {
          byte[] name = table.utf8Of(number);
          if (!Ranges.isErased(name)) {
            action.accept(new String(name, UTF_8), number);
          }
        });
  }

  private static ByteString keyOf(String name) {
    return ByteString.copyFrom(Withdrawals.keysOf(List.of(name)));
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
    return storedNamesOf(
        Stream.concat(Stream.of(merge.getSource()), merge.getFormerSourcesList().stream()));
  }

  /** What the rows of these sources name, and their corrections. */
  public static List<String> storedNamesOf(Stream<String> sources) {
    return sources
        .flatMap(name -> Stream.of(Sources.rowsOf(name).stored(), SourceNames.correctionsOf(name)))
        .toList();
  }

  synchronized void noteAdopted(SourceChange change) {
    if (change.hasIdChange()) {
      idChanges =
          ImmutableSet.<IdChange>builder().addAll(idChanges).add(change.getIdChange()).build();
    }
    if (change.getMergesCount() + change.getPartedCount() > 0) {
      all =
          ImmutableSet.<Merge>builder()
              .addAll(Sets.difference(all, Set.copyOf(change.getPartedList())))
              .addAll(change.getMergesList())
              .build();
    }
  }
}
