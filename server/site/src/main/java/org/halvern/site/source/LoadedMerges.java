package org.halvern.site.source;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.formats.source.LastRecords;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.StandIn;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.Merge;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.state.KeptMerges;
import org.halvern.site.state.Sources;

/**
 * The merges that a load makes and undoes. It stops unless the records that it newly merges are all
 * visible, all hidden or all erased. A merge that the site has stops nothing, since withdrawals
 * have followed it from then on.
 */
public final class LoadedMerges {
  private static final int MAX_NAMES_SHOWN = 500;

  private final LoadRequest request;
  private final Function<List<Merge>, Set<ByteString>> shownBesideHidden;

  /** By their record's digest, or by {@link #standInFor} its key if a restore has lost that. */
  private final ImmutableListMultimap<String, Merge> stored;

  private final boolean lacksDigests;

  /** The digests of merged records of which the load's order says nothing. */
  private final Set<String> unspoken;

  /** Those of the records that are merged into erased patients. */
  private final Set<String> intoErased;

  /** By digest, the names of such records that the load has events of, and no Patient. */
  private final Map<String, String> ofErased = new TreeMap<>();

  /** The merges of the sources whose {@code --ids} the load changes. */
  private final Set<Merge> underFormerIds;

  private final Set<Merge> parted = new HashSet<>();
  private final List<Merge> takenOver = new ArrayList<>();
  private final List<Merge> made = new ArrayList<>();
  private final Map<ByteString, String> names = new HashMap<>();
  private final Set<ByteString> toErase = new HashSet<>();
  private final Set<ByteString> toHide;

  /**
   * @param shownBesideHidden gives the visible records whose counterpart in a merge is hidden
   */
  public LoadedMerges(
      LoadRequest request,
      Set<Merge> known,
      Function<List<Merge>, Set<ByteString>> shownBesideHidden) {
    this.request = request;
    this.shownBesideHidden = shownBesideHidden;
    boolean canMerge = request.order().kind() == LoadOrder.Kind.RESOURCES;
    stored = Multimaps.index(canMerge ? known : Set.of(), LoadedMerges::recordOf);
    lacksDigests = stored.values().stream().anyMatch(merge -> merge.getRecord().isEmpty());
    underFormerIds = known.stream().filter(this::changesIdsOf).collect(Collectors.toSet());
    unspoken = new HashSet<>(stored.keySet());
    intoErased = Set.copyOf(Multimaps.filterValues(stored, this::isIntoErased).keySet());
    LastRecords.in(request.order().successors()).forEach(this::note);
    toHide = shownBesideHidden.apply(made);
    stopIfUnsettled();
  }

  private void note(String record, String survivor) {
    Merge merge =
        Merge.newBuilder()
            .setSource(request.name())
            .setRecord(digestOf(record))
            .setSurvivor(digestOf(survivor))
            .setRecordKey(keyOf(record))
            .setSurvivorKey(keyOf(survivor))
            .build();
    List<Merge> earlier = new ArrayList<>();
    for (String known : storedAs(record, merge.getRecord())) {
      unspoken.remove(known);
      earlier.addAll(stored.get(known));
    }
    earlier.stream().filter(old -> isOwn(old) && !leadsTo(survivor, old)).forEach(parted::add);
    Optional<Merge> same =
        earlier.stream()
            .filter(old -> isOwn(old) && leadsTo(survivor, old) && hasSameKeys(old, merge))
            // A source that changes back makes its merges anew, so that they are sure again.
            .filter(old -> !old.getOverruled() || !underFormerIds.contains(old))
            .findAny();
    if (same.isPresent()) {
      takeOver(same.get(), merge);
    } else if (!record.equals(survivor)) {
      made.add(
          merge.toBuilder()
              .addAllFormerSources(request.lineage().formerNames())
              .addAllFormerSources(request.lineage().presumedNames())
              .build());
      names.put(merge.getRecordKey(), request.patient(record));
      names.put(merge.getSurvivorKey(), request.patient(survivor));
      String onTheWay = request.order().successors().getOrDefault(record, record);
      if (Stream.of(record, onTheWay, survivor).anyMatch(this::isErased)) {
        Stream.of(record, survivor)
            .filter(id -> !isErased(id))
            .map(this::keyOf)
            .forEach(toErase::add);
      }
    }
  }

  /**
   * This also completes a merge that the site has regained from the ledger, which has only keys.
   */
  private void takeOver(Merge old, Merge sent) {
    Merge.Builder own =
        old.toBuilder()
            .setSource(sent.getSource())
            .setRecord(sent.getRecord())
            .setSurvivor(sent.getSurvivor());
    if (!old.getSource().isEmpty() && !old.getSource().equals(sent.getSource())) {
      own.addFormerSources(old.getSource());
    }
    if (!own.build().equals(old)) {
      parted.add(old);
      takenOver.add(own.build());
    }
  }

  private static String recordOf(Merge merge) {
    return merge.getRecord().isEmpty() ? standInFor(merge.getRecordKey()) : merge.getRecord();
  }

  private static String standInFor(ByteString key) {
    return "key " + HexFormat.of().formatHex(key.toByteArray());
  }

  /** All under which {@link #stored} may have the record. */
  private List<String> storedAs(String id, String digest) {
    return lacksDigests
        ? Stream.concat(Stream.of(digest), keysUnderAnyIds(id).map(LoadedMerges::standInFor))
            .toList()
        : List.of(digest);
  }

  private Stream<ByteString> keysUnderAnyIds(String id) {
    String name = request.patient(id);
    return Stream.of(name, Texts.underOtherIds(name, request.site())).map(KeptMerges::keyOf);
  }

  private boolean leadsTo(String survivor, Merge old) {
    if (!old.getSurvivor().isEmpty()) {
      return old.getSurvivor().equals(digestOf(survivor));
    }
    return StandIn.isOne(survivor)
        ? isIntoErased(old)
        : keysUnderAnyIds(survivor).anyMatch(old.getSurvivorKey()::equals);
  }

  /** Another source that still has rows speaks for its own merges. */
  private boolean isOwn(Merge merge) {
    String source = merge.getSource();
    return source.equals(request.name())
        || source.equals(request.order().insteadOf())
        || !Sources.holdsRows(request.sources().getOrDefault(source, Source.getDefaultInstance()));
  }

  /** A new source may be an unloaded one under another name. */
  private boolean changesIdsOf(Merge merge) {
    String source = merge.getSource();
    return request.hadOtherIds(source)
        && (source.equals(request.name())
            || source.equals(request.order().insteadOf())
            || (!request.holdsRows() && isOwn(merge)));
  }

  /** A load has no key for a record that was erased, and other keys under other {@code --ids}. */
  private static boolean hasSameKeys(Merge old, Merge sent) {
    return (sent.getRecordKey().isEmpty() || sent.getRecordKey().equals(old.getRecordKey()))
        && (sent.getSurvivorKey().isEmpty() || sent.getSurvivorKey().equals(old.getSurvivorKey()));
  }

  private boolean isErased(String id) {
    return StandIn.isOne(id) || request.withdrawals().erases(request.patient(id));
  }

  private static String digestOf(String id) {
    return Records.digest(EventFields.normal(id));
  }

  private ByteString keyOf(String id) {
    return StandIn.isOne(id)
        ? ByteString.EMPTY
        : ByteString.copyFrom(Withdrawals.keysOf(List.of(request.patient(id))));
  }

  private boolean isUnsettled(ByteString key) {
    return toErase.contains(key) || toHide.contains(key);
  }

  private void stopIfUnsettled() {
    SortedSet<String> steps =
        names.keySet().stream()
            .filter(this::isUnsettled)
            .map(key -> (toErase.contains(key) ? "erase " : "withdraw ") + names.get(key))
            .collect(Collectors.toCollection(TreeSet::new));
    if (!steps.isEmpty()) {
      request.stop(
          "this export merges records of withdrawn patients with others. Have an admin settle these"
              + " with 'halvern withdraw', and load again; or have a mistaken merge undone at the"
              + " server. With --yes, a visible survivor shows whatever the export files under them,"
              + " and a record that is merged into an erased one loses its events and corrections:\n  "
              + String.join("\n  ", Iterables.limit(steps, MAX_NAMES_SHOWN))
              + (steps.size() > MAX_NAMES_SHOWN ? "\n  and more" : ""));
    }
  }

  /**
   * A record whose Patient gives events of its own again is merged no longer. Other resources may
   * still name one that its server has deleted. For one thread.
   */
  public Difference.Events watching(Difference.Events events) {
    if (unspoken.isEmpty()) {
      return events;
    }
    return () -> {
      Event event = events.next();
      if (event == null) {
        ofErased.values().forEach(this::stopAtErasedHistory);
      } else if (!event.deleted()) {
        watch(event);
      }
      return event;
    };
  }

  private void watch(Event event) {
    boolean isOfPatient = Differences.tableOf(event).equals("Patient");
    if (!isOfPatient && intoErased.isEmpty()) {
      return;
    }
    for (String record : storedAs(event.patient(), Records.digest(event.patient()))) {
      if (isOfPatient && unspoken.remove(record)) {
        stored.get(record).stream().filter(this::isOwn).forEach(parted::add);
        ofErased.remove(record);
      } else if (intoErased.contains(record)
          && unspoken.contains(record)
          && !isErased(event.patient())) {
        ofErased.put(record, request.patient(event.patient()));
      }
    }
  }

  private boolean isIntoErased(Merge merge) {
    ByteString survivor = merge.getSurvivorKey();
    return isOwn(merge)
        && (survivor.isEmpty()
            || request.withdrawals().entryOf(survivor.asReadOnlyByteBuffer()).isErased());
  }

  private void stopAtErasedHistory(String name) {
    request.stop(
        ("this export has resources of a record that was merged into an erased patient, and then deleted."
                + " Have an admin erase %s too, or give --yes if that is another person")
            .formatted(name));
  }

  /** Once all of the load's events have been watched. */
  public void describeIn(SourceChange.Builder change) {
    change.addAllParted(parted).addAllMerges(takenOver);
    // The former names may be those of two strangers at another site.
    Sets.difference(underFormerIds, parted).stream()
        .filter(merge -> !merge.getOverruled())
        .forEach(merge -> change.addParted(merge).addMerges(merge.toBuilder().setOverruled(true)));
    for (Merge merge : made) {
      boolean isOverruled =
          isUnsettled(merge.getRecordKey()) || isUnsettled(merge.getSurvivorKey());
      change.addMerges(merge.toBuilder().setOverruled(isOverruled));
    }
  }

  /** For a load that is staged, and whose merges any later withdrawal will therefore follow. */
  public void requireNoneWithdrawnMeanwhile() {
    if (!toHide.containsAll(shownBesideHidden.apply(made))) {
      throw new Refusal(
          ErrorCode.SOURCE_CHANGED, "a patient whom it merges withdrew meanwhile; send it again");
    }
  }
}
