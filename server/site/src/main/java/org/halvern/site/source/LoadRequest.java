package org.halvern.site.source;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.ExportTimes;
import org.halvern.site.proto.PatientIdsChoice;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.state.FileSources;
import org.halvern.site.state.SiteNotes;
import org.halvern.site.state.Sources;
import org.halvern.site.state.UnloadedRows;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;
import org.jspecify.annotations.Nullable;

/**
 * An order for a source, as that source stood.
 *
 * <p>It also collects the load's {@link Stops}.
 */
public final class LoadRequest {
  private final String site;
  private final String name;
  private final Map<String, Source> sources;
  private final Map<String, Source> allSources;
  private final FileSources files;
  private final SiteNotes notes;
  private final Withdrawals withdrawals;
  private final LoadOrder order;
  private final boolean seemsRepeated;
  private final boolean hasOwnIds;
  private final Stops stops;

  /**
   * @param name empty for events that only add, and keep whatever source they name
   * @param sources all that the site knows, by name
   * @param seemsRepeated whether such events begin with one that is stored
   * @param hasOwnIds whether the sender has said that it chose the events' ids itself
   */
  public LoadRequest(
      String site,
      String name,
      Map<String, Source> sources,
      SiteNotes notes,
      Withdrawals withdrawals,
      LoadOrder order,
      boolean seemsRepeated,
      boolean hasOwnIds) {
    this.site = site;
    this.name = name;
    // Events that only add follow no source, but may correct one that was unloaded.
    this.sources = name.isEmpty() ? Map.of() : sources;
    allSources = sources;
    files = FileSources.among(any -> sources.getOrDefault(any, Source.getDefaultInstance()));
    this.hasOwnIds = hasOwnIds;
    this.notes = notes;
    this.withdrawals = withdrawals;
    this.order = order;
    this.seemsRepeated = seemsRepeated;
    stops = new Stops(order);
    if (isDataSet() == (order.kept().scope() == KeptRows.Scope.NONE)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "a data set's load names its kept rows, and no other load does");
    }
    if (!order.insteadOf().isEmpty() && SourceNames.check(order.insteadOf()).equals(name)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "--instead-of names the load's own source; give --replace");
    }
    Source source = source();
    if (changesIds(source, order)
        && (order.mode() != Mode.REPLACE || order.kept().scope() == KeptRows.Scope.PATIENTS)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the source %s was loaded with --ids %s; to change that, load all of it with --replace"
              .formatted(name, isLocal(source.getIds()) ? "local" : "network"));
    }
    if (order.kept().dealtOver() == 0) {
      Stream.of(replaces() ? name : "", order.insteadOf())
          .map(old -> this.sources.getOrDefault(old, Source.getDefaultInstance()))
          .forEach(this::stopIfDealt);
    }
  }

  private void stopIfDealt(Source replaced) {
    // Of a dealt load, earlier releases recorded only that its ids are the network's. A site's own
    // load that said so says it again.
    boolean mayBeShare =
        isDataSet()
            && order.ids() == PatientIds.UNSAID
            && Sources.holdsRows(replaced)
            && replaced.getKeptChange() == 0
            && idsOf(replaced) == PatientIds.NETWORK;
    if ((replaced.getIsShare() && !replaced.getUnloadedEverywhere()) || mayBeShare) {
      stop(
          ("this load takes the place of a source that %s. The other sites keep their shares and"
                  + " corrections, so those rows would count twice. Load with --deal; or %s")
              .formatted(
                  mayBeShare ? "an earlier release may have dealt" : "was dealt",
                  mayBeShare
                      ? "if it is this site's own, give --ids network as you did then"
                      : "give --yes, and unload that source at the other sites"));
    }
  }

  public static LoadRequest plain(
      String site, Map<String, Source> sources, boolean seemsRepeated, boolean hasOwnIds) {
    return new LoadRequest(
        site,
        "",
        sources,
        new SiteNotes(),
        Withdrawals.NONE,
        LoadOrder.PLAIN,
        seemsRepeated,
        hasOwnIds);
  }

  String site() {
    return site;
  }

  String name() {
    return name;
  }

  Map<String, Source> sources() {
    return sources;
  }

  UnloadedRows unloadedIn(NewestRows stored) {
    return new UnloadedRows(allSources, stored::hasAllRemovedAt);
  }

  FileSources files() {
    return files;
  }

  boolean hasOwnIds() {
    return hasOwnIds;
  }

  SiteNotes notes() {
    return notes;
  }

  Withdrawals withdrawals() {
    return withdrawals;
  }

  public LoadOrder order() {
    return order;
  }

  Stops stops() {
    return stops;
  }

  /** Notes a doubt that only {@code --yes} overrides. */
  void stop(String reason) {
    stops.add(reason);
  }

  /** The source's remembered choice, as an order spells it. */
  public static PatientIds idsOf(Source source) {
    return switch (source.getIds()) {
      case PATIENT_IDS_NETWORK -> PatientIds.NETWORK;
      case PATIENT_IDS_LOCAL -> PatientIds.LOCAL;
      case PATIENT_IDS_UNSAID, UNRECOGNIZED -> PatientIds.UNSAID;
    };
  }

  /** What the load will do to its sources. */
  public SourceChange.Builder change() {
    var change =
        SourceChange.newBuilder()
            .setSource(name)
            .setGeneration(source().getGeneration())
            .setIds(ids())
            .setReadBy(isDataSet() ? order.version() : 0)
            .setKeepsIds(true)
            .setHoldsRepeats(true)
            .setJudgesRows(true)
            .setKeptChange(replaces() ? order.kept().change() : source().getKeptChange())
            .setIsShare(replaces() ? isDealt() : source().getIsShare())
            .addAllUnkeptTables(replaces() ? List.of() : source().getUnkeptTablesList())
            .setHoldsRevised(replaces() && !isDataSet())
            .setBesideLegacy(
                order.mode() == Mode.ADD || replacesLegacy() || source().getBesideLegacy())
            .setRenewed(!holdsRows() || source().getRenewed() || (replaces() && coversEveryTable()))
            .addAllRenewedTables(renewedTables())
            .setListsLegacy(replacesLegacy())
            .addAllFormerNames(lineage().formerNames());
    if (order.kind() == LoadOrder.Kind.RESOURCES) {
      change.setExports(ExportTimes.getDefaultInstance());
    }
    return order.insteadOf().isEmpty() ? change : change.addEmptied(order.insteadOf());
  }

  public Source source() {
    return sources.getOrDefault(name, Source.getDefaultInstance());
  }

  SourceLineage lineage() {
    return new SourceLineage(name, order.kind(), order.insteadOf(), sources);
  }

  /** Whether other sites get the rest of its rows. */
  public boolean isDealt() {
    return order.kept().dealtOver() > 1;
  }

  /** Whether the source that had the corrected row still has rows, under whichever name. */
  boolean holdsRowsOf(Original original) {
    return lineage().abandoned().noneMatch(SourceNames.shown(original.source())::equals);
  }

  boolean holdsRows() {
    return Sources.holdsRows(source());
  }

  boolean holdsRows(String other) {
    return Sources.holdsRows(sources.getOrDefault(other, Source.getDefaultInstance()));
  }

  /** Whether any source of the site has ever lost rows. */
  boolean followsRemoval() {
    return sources.values().stream().anyMatch(source -> source.getRemovedAt() > 0);
  }

  /** Whether any other source of the site has ever been emptied. */
  boolean followsUnload() {
    return sources.entrySet().stream()
        .anyMatch(other -> !other.getKey().equals(name) && other.getValue().getEmptiedAt() > 0);
  }

  /** Whether it begins a source, at a site that has unloaded this or another one. */
  boolean mayReloadUnloaded() {
    return !holdsRows() && order.insteadOf().isEmpty() && lineage().hasAbandoned();
  }

  boolean isOfEmptiedSource(Event row) {
    return sources.getOrDefault(row.details().source(), Source.getDefaultInstance()).getEmptiedAt()
        > 0;
  }

  boolean removesRows() {
    return replaces() || !order.insteadOf().isEmpty();
  }

  /** Whether some of the load's tables are as release 0.2 left them. */
  boolean hasRowsOfOlderRelease() {
    return isOfOlderRelease(source());
  }

  /** Likewise, or those of the source whose place it takes. */
  boolean mayRefreshOlderRelease() {
    return hasRowsOfOlderRelease()
        || isOfOlderRelease(sources.getOrDefault(order.insteadOf(), Source.getDefaultInstance()));
  }

  private boolean isOfOlderRelease(Source source) {
    return Sources.holdsRows(source)
        && !source.getRenewed()
        && !source.getRenewedTablesList().containsAll(order.tables());
  }

  /** Whether this release gave the table's events, which the load replaces. */
  boolean followsKeptRowsOf(String table) {
    return predecessors()
            .anyMatch(old -> old.getKeptChange() != 0 && !old.getUnkeptTablesList().contains(table))
        && !replacesLegacy();
  }

  /** Whether an earlier release gave the events that the load replaces. */
  boolean replacesEarlierRelease() {
    return predecessors()
        .anyMatch(old -> Sources.hasUnkeptRows(old) && !FileSources.isOfFiles(old));
  }

  private Stream<Source> predecessors() {
    return Stream.of(name, order.insteadOf())
        .map(old -> sources.getOrDefault(old, Source.getDefaultInstance()));
  }

  private List<String> renewedTables() {
    boolean renews = replaces() && hasRowsOfOlderRelease();
    return Stream.concat(
            source().getRenewedTablesList().stream(), order.tables().stream().filter(_ -> renews))
        .distinct()
        .toList();
  }

  /** Whether a source of that name may have corrections among its own rows. */
  boolean mayMixCorrections(String source) {
    return !source.isEmpty()
        && !sources.getOrDefault(source, Source.getDefaultInstance()).getRenewed();
  }

  boolean replacesLegacy() {
    return order.insteadOf().equals(SourceNames.LEGACY);
  }

  boolean isOfResources() {
    return order.kind() == LoadOrder.Kind.RESOURCES;
  }

  boolean isDataSet() {
    return order.kind() != LoadOrder.Kind.EVENTS;
  }

  /** Whether it adds new events that no source can hold, or is the site's first data set. */
  boolean isFreshIn(NewestRows stored) {
    return name.isEmpty()
        ? !seemsRepeated && stored.sources().isEmpty()
        : isDataSet()
            && source().getGeneration() == 0
            && !stored.sources().contains(name)
            && otherDataSetsIn(stored).isEmpty();
  }

  /** The events of other data sets, as a file of an export has too, if there may be any. */
  Optional<SourceRows> otherDataSetsIn(NewestRows stored) {
    Predicate<String> isOther =
        other ->
            !other.isEmpty()
                && !other.equals(name)
                && !other.equals(order.insteadOf())
                && SourceNames.shown(other).equals(other);
    return Optional.of(
            SourceRows.ofSources(isOther)
                .tagged(Declared.TABLE_TAG)
                .where(row -> !Differences.tableOf(row).isEmpty()))
        .filter(stored::mayHave);
  }

  /** Whether its events take the place of the source's, for all patients or for those listed. */
  boolean replaces() {
    return order.mode() == Mode.REPLACE || isDataSet();
  }

  /** Whether it is of event files that add to a data set's source. */
  boolean addsToDataSet() {
    return !replaces() && source().getKeptChange() != 0;
  }

  boolean isOfSomePatients() {
    return order.kept().scope() == KeptRows.Scope.PATIENTS;
  }

  boolean replaces(String table) {
    return replaces() && order.tables().contains(table);
  }

  /**
   * Whether a replace covers the source's other tables too, as when their patients would be
   * misnamed.
   */
  boolean coversEveryTable() {
    return !isDataSet()
        || changesIds(source(), order)
        || order.kept().scope() == KeptRows.Scope.SOURCE;
  }

  /** The name under which the site stores a patient of the load. */
  public String patient(String id) {
    return isLocal(ids()) ? new LocalIds(site).nameOf(id) : id;
  }

  /** The id by which the load would name a stored patient of its source. */
  String idOf(String patient) {
    return isLocal(ids()) ? new LocalIds(site).idOf(patient) : patient;
  }

  /** The stored name of the patient into whom the load merges this one, or null. */
  @Nullable String successorOf(String patient) {
    String successor = order.successors().get(idOf(patient));
    return successor == null ? null : patient(successor);
  }

  Event asOwn(Event event) {
    return event.with(event.details().withSource(name));
  }

  /** A row of the source that is no event, in this one's place. */
  Event placeholder(Event event) {
    var tags = ImmutableSortedMap.of(Declared.TABLE_TAG, Differences.tableOf(event));
    return asOwn(Event.retraction(event.id(), 1).with(Details.NONE.withTags(tags)));
  }

  /** Whether the corrected event was this source's, under whichever name. */
  boolean isOwn(Original original) {
    String owner = SourceNames.shown(original.source());
    return owner.equals(name) || lineage().formerNames().contains(owner);
  }

  /** Whether the load may replace a stored row. A data set's rows are never past revision 1. */
  boolean owns(Event stored) {
    return !name.isEmpty()
        && stored.details().source().equals(name)
        && (!isDataSet() || stored.revision() == 1);
  }

  /** Whether that source was loaded with other {@code --ids} than this load has. */
  boolean hadOtherIds(String source) {
    Source old = sources.getOrDefault(source, Source.getDefaultInstance());
    return (old.getGeneration() > 0 || source.equals(SourceNames.LEGACY))
        && isLocal(old.getIds()) != isLocal(ids());
  }

  private PatientIdsChoice ids() {
    return switch (order.ids()) {
      case UNSAID -> source().getIds();
      case NETWORK -> PatientIdsChoice.PATIENT_IDS_NETWORK;
      case LOCAL -> PatientIdsChoice.PATIENT_IDS_LOCAL;
    };
  }

  private static boolean changesIds(Source source, LoadOrder order) {
    return Sources.holdsRows(source)
        && order.ids() != PatientIds.UNSAID
        && (order.ids() == PatientIds.LOCAL) != isLocal(source.getIds());
  }

  private static boolean isLocal(PatientIdsChoice ids) {
    return ids == PatientIdsChoice.PATIENT_IDS_LOCAL;
  }
}
