package org.halvern.site.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.halvern.formats.kept.ChangeIds;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.site.proto.Erasure;
import org.halvern.site.proto.PatientIdsChoice;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.SourcesState;
import org.halvern.site.proto.Verdict;
import org.halvern.storage.EventStore;
import org.halvern.storage.Removal;
import org.halvern.storage.SourceRows;
import org.roaringbitmap.RoaringBitmap;

/** The sources that loads have named. One thread changes them; any may read. */
public final class Sources {
  private final Map<String, Source> sources;
  private final KeptMerges merges;
  private volatile long erasedAt;
  private volatile long emptiedThrough;
  private volatile long readAgainAt;
  private long namesErasedAt;
  private long unloadedCorrectedAt;

  Sources(SourcesState saved) {
    sources = new ConcurrentHashMap<>(saved.getSourcesMap());
    merges = new KeptMerges(saved.getMergesList(), saved.getIdChangesList());
    erasedAt = saved.getErasedAt();
    namesErasedAt = saved.getNamesErasedAt();
    emptiedThrough = saved.getEmptiedThrough();
    readAgainAt = saved.getReadAgainAt();
    unloadedCorrectedAt = saved.getUnloadedCorrectedAt();
  }

  public static SourceRows rowsOf(String source) {
    return source.equals(SourceNames.LEGACY)
        ? SourceRows.bare(StoredIds::isLegacy)
        : SourceRows.named(source);
  }

  /** What the source's rows name. */
  public static String storedNameOf(String source) {
    return source.equals(SourceNames.LEGACY) ? "" : source;
  }

  static Removal removalOf(SourceChange change) {
    List<String> whole = change.getListsLegacy() ? List.of() : change.getEmptiedList();
    return new Removal(
        change.getSource(), whole.stream().map(Sources::rowsOf).toList(), change.getListsLegacy());
  }

  /** All zero for one that was never named. */
  public Source get(String name) {
    return sources.getOrDefault(name, Source.getDefaultInstance());
  }

  /** As an entry of that format knows them. */
  FileSources ofFiles(int format) {
    return format > Commands.SEVENTH_FORMAT ? FileSources.among(this::get) : FileSources.UNKNOWN;
  }

  public KeptMerges merges() {
    return merges;
  }

  int count() {
    return sources.size();
  }

  public Map<String, Source> all() {
    return Map.copyOf(sources);
  }

  /** Those that still have rows which an earlier release loaded. */
  Stream<String> ofEarlierReleases() {
    return sources.keySet().stream()
        .filter(name -> isOfEarlierRelease(get(name)) || isReadBefore(LoadOrder.VERSION, name));
  }

  private boolean isReadBefore(int version, String name) {
    Source source = get(name);
    return holdsRows(source) && source.getKeptChange() != 0 && source.getReadBy() < version;
  }

  /**
   * A release's first load of a source sends all kept rows, so it mends whatever an earlier one has
   * misread, lost or doubled. Before {@link #noteAdopted}.
   */
  void noteRead(long stamp, SourceChange change) {
    String name = change.getSource();
    int version = change.getReadBy();
    if (version == 0 || (change.getUnkeptTablesCount() > 0 && isReadBefore(version, name))) {
      return;
    }
    if (isReadBefore(version, name)
        || change.getEmptiedList().stream().anyMatch(old -> isReadBefore(version, old))) {
      readAgainAt = stamp;
    }
    sources.put(name, get(name).toBuilder().setReadBy(version).build());
  }

  /** Those whose reload may still lack the rows that deltas had brought. */
  Stream<String> awaitingDeltas() {
    return sources.keySet().stream().filter(name -> get(name).getAwaitsDeltas());
  }

  private static boolean isOfEarlierRelease(Source source) {
    return !source.getReadAnew() && hasUnkeptRows(source);
  }

  /** Whether some of its events come from no rows that the command keeps. */
  public static boolean hasUnkeptRows(Source source) {
    return holdsRows(source) && (source.getKeptChange() == 0 || source.getUnkeptTablesCount() > 0);
  }

  /** The last position at which a data set replaced what an earlier release loaded, or 0. */
  long readAgainAt() {
    return readAgainAt;
  }

  /** The position of the last erasure, or 0. */
  public long erasedAt() {
    return erasedAt;
  }

  /** The sources that were emptied by this position have had their erasure logged. */
  public long emptiedThrough() {
    return emptiedThrough;
  }

  /** The last position, up to this one, at which some source was emptied; or 0. */
  public long lastEmptiedBy(long position) {
    return sources.values().stream()
        .mapToLong(s -> lastEmptiedBy(s, position))
        .reduce(0, Math::max);
  }

  public static long lastEmptiedBy(Source source, long position) {
    return source.getEraseAtList().stream().filter(at -> at <= position).reduce(0L, Math::max);
  }

  /** Whether it removes rows of a data set that has had a correction since it was compared. */
  boolean wasCorrectedDuring(SourceChange change) {
    return change.getRemoves() && get(change.getSource()).getCorrectedAt() > change.getComparedAt();
  }

  /** The others that have been loaded since it was compared. */
  List<String> loadedDuring(SourceChange change) {
    return sources.keySet().stream()
        .filter(name -> get(name).getGeneration() > change.getComparedAt() && holdsRows(get(name)))
        .filter(name -> !name.equals(change.getSource()) && !change.getEmptiedList().contains(name))
        .toList();
  }

  /** The verdict on a load that took for granted what no longer holds. */
  Optional<Verdict> objectionTo(SourceChange change) {
    List<String> reliedOn = change.getReliedOnList();
    long comparedAt = change.getComparedAt();
    // Such a load gives the events new ids, which a correction made meanwhile would not reach.
    Stream<String> renamed =
        Stream.concat(
            change.getEmptiedList().stream(),
            Stream.of(change.getSource())
                .filter(_ -> change.getChangesIds() && !change.getJudgesRows()));
    // An event file that adds to a dealt source leaves its kept rows as they are.
    boolean isCorrectedShare =
        change.getJudgesPatients()
            && change.getIsShare()
            && change.getKeptChange() != get(change.getSource()).getKeptChange()
            && get(change.getSource()).getCorrectedAt() > comparedAt;
    if (isCorrectedShare
        || (!change.getEmptiedList().contains(change.getSource())
            && renamed.anyMatch(old -> get(old).getCorrectedAt() > comparedAt))) {
      return Optional.of(
          WriteApplier.tryAgain("an event was corrected while the load ran; send it again"));
    }
    // Unloaded rows may come again under any name.
    boolean mayReload =
        change.getKeptChange() != 0
            || change.getHoldsRevised()
            || (!change.getSource().isEmpty() && get(change.getSource()).getEmptiedAt() > 0);
    if (change.getJudgesFields()
        && ((mayReload && unloadedCorrectedAt > comparedAt)
            || (change.getCorrectsUnloaded() && !loadedDuring(change).isEmpty()))) {
      return Optional.of(
          WriteApplier.tryAgain("an unloaded event was corrected while a load ran; send it again"));
    }
    if (change.getCorrectedList().stream()
        .anyMatch(name -> get(name).getIdsChangedAt() > comparedAt)) {
      return Optional.of(
          WriteApplier.tryAgain("events that it corrects may have got other ids; send it again"));
    }
    // The events that it removes were not handed over to a holder that came meanwhile.
    Stream<String> losing =
        Stream.concat(
            change.getEmptiedList().stream(),
            Stream.of(change.getSource()).filter(_ -> change.getRemoves()));
    if (losing.anyMatch(name -> get(name).getHeldAt() > comparedAt)) {
      return Optional.of(
          WriteApplier.tryAgain(
              "events that would go were written again meanwhile; send it again"));
    }
    if (change.getHasVisits()
        && sources.values().stream().anyMatch(other -> other.getVisitsAt() > comparedAt)) {
      return Optional.of(
          WriteApplier.tryAgain("another data set brought visits meanwhile; send it again"));
    }
    return namesErasedAt > comparedAt
            || reliedOn.stream().anyMatch(other -> get(other).getRemovedAt() > comparedAt)
        ? Optional.of(
            Verdict.newBuilder()
                .setTryAgain("events were removed or erased while the load ran; send it again")
                .build())
        : Optional.empty();
  }

  /**
   * @param removedEvents whether the load removed any
   */
  void noteAdopted(long stamp, SourceChange change, boolean removedEvents) {
    boolean awaitsDeltas =
        get(change.getSource()).getAwaitsDeltas()
            || (change.getDropsEarlierRows() && isOfEarlierRelease(get(change.getSource())));
    for (String name :
        Iterables.concat(List.of(change.getFinishesReload()), change.getEmptiedList())) {
      if (get(name).getAwaitsDeltas()) {
        sources.put(name, get(name).toBuilder().clearAwaitsDeltas().build());
        readAgainAt = stamp;
      }
    }
    if (change.getKeptChange() != 0
        && (isOfEarlierRelease(get(change.getSource()))
            || change.getEmptiedList().stream().anyMatch(old -> isOfEarlierRelease(get(old)))
            || (change.getListsLegacy() && removedEvents))) {
      readAgainAt = stamp;
    }
    change.getEmptiedList().forEach(name -> noteEmptied(stamp, name, change, removedEvents));
    if (change.getListsLegacy()) {
      sources.put(
          SourceNames.LEGACY, get(SourceNames.LEGACY).toBuilder().setIdsChangedAt(stamp).build());
    }
    merges.noteAdopted(change);
    noteCorrected(stamp, change.getCorrectedList());
    if (change.getJudgesFields() && change.getCorrectsUnloaded()) {
      noteUnloadedCorrected(stamp);
    }
    noteHeld(stamp, change.getHeldList());
    String name = change.getSource();
    if (change.hasLostIds() && !name.isEmpty()) {
      boolean isUnload = change.getEmptiedList().contains(name);
      sources.put(name, ForgottenIds.noted(get(name), change.getLostIds(), stamp, isUnload));
    }
    if (change.getForgetsIds()) {
      sources.put(name, get(name).toBuilder().setForgotIds(true).build());
    }
    if (!name.isEmpty() && !change.getEmptiedList().contains(name)) {
      Source.Builder source =
          get(name).toBuilder()
              .setGeneration(stamp)
              .setIds(change.getIds())
              .setBesideLegacy(change.getBesideLegacy())
              .setKeptChange(change.getKeptChange())
              .setIsShare(change.getIsShare())
              .setLosses(change.getLosses())
              .clearForgotIds()
              .clearUnloadedEverywhere()
              .clearDealtTo()
              .clearUnkeptTables()
              .addAllUnkeptTables(change.getUnkeptTablesList())
              .setReadAnew(leavesNoEarlierRows(change))
              .setAwaitsDeltas(awaitsDeltas)
              .setRenewed(change.getRenewed())
              .clearRenewedTables()
              .addAllRenewedTables(change.getRenewedTablesList())
              .clearFormerNames()
              .addAllFormerNames(change.getFormerNamesList());
      // A first load may have more visits than LateVisits can hold.
      if (change.getHasVisits() && !holdsRows(get(name))) {
        source.setVisitsAt(stamp);
      }
      if (change.getChangesIds()) {
        source.setIdsChangedAt(stamp);
      }
      sources.put(name, (change.getRemoves() ? source.setRemovedAt(stamp) : source).build());
    }
  }

  private boolean leavesNoEarlierRows(SourceChange change) {
    boolean replacesAll =
        change.getHoldsRevised()
            || (change.getKeptChange() != 0 && change.getUnkeptTablesCount() == 0);
    // No earlier release had the log judge a load's rows.
    return change.getJudgesRows() && (replacesAll || !isOfEarlierRelease(get(change.getSource())));
  }

  void noteDealt(String name, List<String> sites) {
    if (holdsRows(get(name))) {
      sources.put(name, get(name).toBuilder().addAllDealtTo(sites).build());
    } else if (get(name).getDealtToCount() > 0) {
      // Release 0.4 listed no sites, so a later load could not ask them for their corrections.
      sources.put(name, get(name).toBuilder().setUnloadedEverywhere(true).build());
    }
  }

  void noteHeld(long stamp, Collection<String> names) {
    names.forEach(name -> sources.put(name, get(name).toBuilder().setHeldAt(stamp).build()));
  }

  void noteUnloadedCorrected(long stamp) {
    unloadedCorrectedAt = stamp;
  }

  void noteCorrected(long stamp, Collection<String> names) {
    names.forEach(name -> sources.put(name, get(name).toBuilder().setCorrectedAt(stamp).build()));
  }

  /**
   * What goes when a source is unloaded: its rows, its corrections, and those it has taken over.
   */
  public List<String> unloadedWith(String name) {
    if (name.equals(SourceNames.LEGACY)) {
      return List.of(name);
    }
    Stream<String> former =
        get(name).getFormerNamesList().stream().filter(old -> !holdsRows(get(old)));
    return Stream.concat(
            Stream.of(name), Stream.concat(Stream.of(name), former).map(SourceNames::correctionsOf))
        .toList();
  }

  public static boolean holdsRows(Source source) {
    return source.getGeneration() > source.getEmptiedAt();
  }

  private void noteEmptied(long stamp, String name, SourceChange change, boolean removedEvents) {
    Source before = get(name);
    Source.Builder after =
        Source.newBuilder()
            .setGeneration(stamp)
            .setRemovedAt(stamp)
            .setEmptiedAt(stamp)
            .setIds(change.getKeepsIds() ? before.getIds() : PatientIdsChoice.PATIENT_IDS_UNSAID)
            .setIsShare(before.getIsShare()) // The other sites may still have theirs.
            .setUnloadedEverywhere(before.getUnloadedEverywhere())
            .addAllDealtTo(before.getDealtToList())
            .setLosses(before.getLosses())
            .setCountsLostIds(
                change.hasLostIds() && (before.getEmptiedAt() == 0 || before.getCountsLostIds()))
            .setDataSetIdsLostAt(before.getDataSetIdsLostAt())
            .setFileIdsLostAt(before.getFileIdsLostAt())
            .addAllFormerNames(before.getFormerNamesList());
    // A replica that is behind still needs the last erasure that was logged, but none before it.
    long logged = lastEmptiedBy(before, emptiedThrough);
    before.getEraseAtList().stream().filter(at -> at >= logged).forEach(after::addEraseAt);
    boolean wasEmpty = before.getEmptiedAt() > 0 && before.getEmptiedAt() == before.getGeneration();
    sources.put(name, (wasEmpty && !removedEvents ? after : after.addEraseAt(stamp)).build());
  }

  /** Returns the patients whose names are to be blanked. */
  int[] erase(long stamp, Erasure erasure, EventStore store, long expiredBefore) {
    if (erasure.getUnusedAt() < expiredBefore) {
      // Rows no longer say whether they came since then. The leader will ask again.
      return new int[0];
    }
    erasedAt = stamp;
    emptiedThrough = Math.max(emptiedThrough, erasure.getEmptiedThrough());
    RoaringBitmap unused = RoaringBitmap.bitmapOf(Ints.toArray(erasure.getPatientsList()));
    if (!unused.isEmpty()) {
      unused.andNot(store.patientsWithEvents(erasure.getUnusedAt()));
      namesErasedAt = stamp;
    }
    return unused.toArray();
  }

  /** The state, less what only tells one load from its repeat. */
  SourcesState substance() {
    return toSaved().toBuilder()
        .putAllSources(Maps.transformValues(sources, Sources::substanceOf))
        .build();
  }

  private static Source substanceOf(Source source) {
    return source.toBuilder()
        .setGeneration(holdsRows(source) ? 1 : 0)
        .setKeptChange(ChangeIds.withoutChance(source.getKeptChange()))
        .build();
  }

  SourcesState toSaved() {
    return SourcesState.newBuilder()
        .putAllSources(sources)
        .addAllMerges(merges.all())
        .addAllIdChanges(merges.idChanges())
        .setErasedAt(erasedAt)
        .setNamesErasedAt(namesErasedAt)
        .setReadAgainAt(readAgainAt)
        .setUnloadedCorrectedAt(unloadedCorrectedAt)
        .setEmptiedThrough(emptiedThrough)
        .build();
  }
}
