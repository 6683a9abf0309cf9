package org.halvern.site.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Ranges;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.IdChange;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.MergedAway;
import org.halvern.site.proto.PatientIdsChoice;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.storage.EventStore;
import org.halvern.storage.PatientTable;

/**
 * The records that loads have merged or renamed. A merge outlasts its source, as snapshots and
 * withdrawals do, until a load parts the records. One thread changes them; any may read.
 */
public final class KeptMerges {
  private volatile ImmutableSet<Merge> all;

  private volatile ImmutableSet<IdChange> idChanges;

  /** Not saved, since a leader that starts renews the ledger's copy anyway. */
  private volatile List<Merge> lastParted = List.of();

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

  /** Another list after each load that has undone merges; empty if this process has seen none. */
  public List<Merge> lastParted() {
    return lastParted;
  }

  public static boolean linksRecords(SourceChange change) {
    return change.getMergesCount() > 0 || change.hasIdChange();
  }

  /**
   * Where older versions have the events that merges and changes of ids have since given to erased
   * patients.
   */
  public List<MergedAway> intoErased(
      String site, EventStore store, Map<String, Source> known, Withdrawals list) {
    PatientTable table = store.patients();
    SetMultimap<ByteString, Merge> byRecord =
        LinkedHashMultimap.create(
            leadingTo(key -> list.entryOf(key.asReadOnlyByteBuffer()).isErased(), all));
    SetMultimap<List<String>, Integer> found = LinkedHashMultimap.create();
    Supplier<BitSet> localElsewhere = Suppliers.memoize(() -> localElsewhere(store, known));
    for (IdChange change : Sets.filter(idChanges, sure -> sure.getFormerSourcesCount() > 0)) {
      BitSet renamed = BitSet.valueOf(change.getPatients().toByteArray());
      // Another source may have taken the change back, and the network's ids be strangers'.
      if (leadsToNetworkIds(change, known) && isUnloaded(change.getSource(), known)) {
        renamed.andNot(localElsewhere.get());
      }
      List<String> sources = storedNamesOf(change.getFormerSourcesList().stream());
      Set<ByteString> formerNames = new HashSet<>();
      forEachNamed(
          renamed.stream(),
          table,
          (name, number) -> {
            String present = Texts.underOtherIds(name, site);
            if (list.erases(present)
                || (!byRecord.isEmpty() && byRecord.containsKey(keyOf(present)))) {
              found.put(sources, number);
              formerNames.add(keyOf(name));
            }
          });
      byRecord.putAll(
          leadingTo(
              formerNames::contains,
              Sets.filter(
                  all, merge -> change.getFormerSourcesList().contains(merge.getSource()))));
    }
    forEachNamed(
        IntStream.range(0, byRecord.isEmpty() ? 0 : table.nextNumber()),
        table,
        (name, number) ->
            byRecord.get(keyOf(name)).forEach(merge -> found.put(sourcesOf(merge), number)));
    return found.keySet().stream()
        .map(
            sources ->
                MergedAway.newBuilder()
                    .addAllSources(sources)
                    .addAllPatients(found.get(sources))
                    .build())
        .toList();
  }

  /** The patients of the sources that have not given up local ids. */
  private BitSet localElsewhere(EventStore store, Map<String, Source> known) {
    Set<String> others = new HashSet<>(known.keySet());
    idChanges.stream()
        .filter(change -> leadsToNetworkIds(change, known))
        .forEach(change -> change.getFormerSourcesList().forEach(others::remove));
    return store.patientsEverIn(Set.copyOf(storedNamesOf(others.stream())));
  }

  private static boolean leadsToNetworkIds(IdChange change, Map<String, Source> known) {
    return known.getOrDefault(change.getSource(), Source.getDefaultInstance()).getIds()
        != PatientIdsChoice.PATIENT_IDS_LOCAL;
  }

  private static boolean isUnloaded(String name, Map<String, Source> known) {
    return Maps.filterValues(known, Sources::holdsRows).entrySet().stream()
        .noneMatch(
            heir ->
                heir.getKey().equals(name) || heir.getValue().getFormerNamesList().contains(name));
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

  public static ByteString keyOf(String name) {
    return ByteString.copyFrom(Withdrawals.keysOf(List.of(name)));
  }

  /** By record. One that its server has deleted still names the survivor of that time. */
  private static ListMultimap<ByteString, Merge> leadingTo(
      Predicate<ByteString> isWanted, Set<Merge> merges) {
    ListMultimap<ByteString, Merge> bySurvivor =
        Multimaps.index(
            Sets.filter(merges, merge -> !merge.getSurvivorKey().isEmpty()), Merge::getSurvivorKey);
    return Multimaps.index(
        Traverser.<Merge>forGraph(merge -> bySurvivor.get(merge.getRecordKey()))
            .breadthFirst(Multimaps.filterKeys(bySurvivor, isWanted::test).values()),
        Merge::getRecordKey);
  }

  private static List<String> sourcesOf(Merge merge) {
    // One that was regained after a restore has no source if the backup lacks its record.
    return storedNamesOf(
        Stream.concat(Stream.of(merge.getSource()), merge.getFormerSourcesList().stream())
            .filter(name -> !name.isEmpty()));
  }

  /** What the rows of these sources name, and their corrections. */
  public static List<String> storedNamesOf(Stream<String> sources) {
    return sources
        .flatMap(name -> Stream.of(Sources.storedNameOf(name), SourceNames.correctionsOf(name)))
        .toList();
  }

  synchronized void noteAdopted(SourceChange change) {
    if (change.hasIdChange()) {
      IdChange latest = change.getIdChange();
      // A change that is taken back may have joined strangers, so no erasure follows it any more.
      Stream<IdChange> earlier =
          idChanges.stream()
              .map(
                  old ->
                      latest.getFormerSourcesList().contains(old.getSource())
                          ? old.toBuilder().clearFormerSources().build()
                          : old);
      idChanges = Stream.concat(earlier, Stream.of(latest)).collect(ImmutableSet.toImmutableSet());
    }
    if (change.getPartedCount() > 0) {
      lastParted = change.getPartedList();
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
