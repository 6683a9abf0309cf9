package org.halvern.formats.omop;

import static org.halvern.formats.dataset.VisitKind.EMERGENCY;
import static org.halvern.formats.dataset.VisitKind.INPATIENT;
import static org.halvern.formats.dataset.VisitKind.INTENSIVE_CARE;
import static org.halvern.formats.dataset.VisitKind.OTHER;
import static org.halvern.formats.dataset.VisitKind.OUTPATIENT;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.halvern.formats.dataset.VisitKind;
import org.halvern.formats.dataset.VisitMap;
import org.halvern.formats.table.Table;
import org.halvern.model.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * What a visit concept means: what the concepts above it mean, or without a hierarchy what it
 * usually does. They go by id, since many folders do not list them.
 */
final class VisitKinds {
  private static final ImmutableSetMultimap<Long, VisitKind> TOP =
      ImmutableSetMultimap.<Long, VisitKind>builder()
          .put(9201L, INPATIENT) // Inpatient Visit
          .putAll(262L, INPATIENT, EMERGENCY) // Emergency Room and Inpatient Visit
          .put(9203L, EMERGENCY) // Emergency Room Visit
          .put(9202L, OUTPATIENT) // Outpatient Visit
          .put(32037L, INTENSIVE_CARE) // Intensive Care
          .put(581379L, INTENSIVE_CARE) // Inpatient Critical Care Facility
          .put(581382L, INTENSIVE_CARE) // Inpatient Intensive Care Facility
          .put(4148981L, INTENSIVE_CARE) // Intensive care unit
          .put(40481392L, INTENSIVE_CARE) // Its medical kind
          .put(4305366L, INTENSIVE_CARE) // Surgical
          .put(4149943L, INTENSIVE_CARE) // Cardiac
          .put(763903L, INTENSIVE_CARE) // Trauma
          .put(42898160L, OTHER) // Non-hospital institution Visit
          .put(581476L, OTHER) // Home Visit
          .put(581458L, OTHER) // Pharmacy visit
          .put(581478L, OTHER) // Ambulance Visit
          .put(32036L, OTHER) // Laboratory Visit
          .put(722455L, OTHER) // Telehealth
          .build();

  private static final ImmutableSetMultimap<Long, VisitKind> USUAL =
      ImmutableSetMultimap.<VisitKind, Long>builder()
          .putAll(
              INPATIENT, 8717L, // Inpatient Hospital
              8892L, // Other Inpatient Care
              8920L, // Comprehensive Inpatient Rehabilitation Facility
              8971L, // Inpatient Psychiatric Facility
              32760L, // Isolation in inpatient setting
              581383L, // Inpatient Cardiac Care Facility, which MIMIC also uses for a ward
              581384L, // Inpatient Nursery
              38004279L, // General Acute Care Hospital
              38004284L, // Psychiatric Hospital
              38004285L, // Rehabilitation Hospital
              38004515L) // Hospital
          .putAll(
              EMERGENCY, 8870L, // Emergency Room - Hospital
              581381L) // Emergency Room Critical Care Facility
          .putAll(
              OUTPATIENT,
              8756L, // Outpatient Hospital
              8782L, // Urgent Care Facility
              8883L, // Ambulatory Surgical Center
              581380L, // Outpatient Critical Care Facility
              581477L, // Office Visit
              38004207L) // Ambulatory Clinic / Center
          .build()
          .inverse();

  private static final LongHashSet TOP_IDS = LongHashSet.from(Longs.toArray(TOP.keySet()));

  /** Their codes in OHDSI's vocabulary, for a folder that does not list them. */
  private static final Map<Long, String> TOP_CODES =
      Map.of(9201L, "VISIT:IP", 262L, "VISIT:ERIP", 9203L, "VISIT:ER", 9202L, "VISIT:OP");

  /** Of these concepts release 0.1 knew nothing. */
  private static final Set<Long> NEW = Set.of(32760L, 38004279L, 38004284L, 38004285L, 38004515L);

  private final Concepts concepts;
  private final List<Table> ancestors;
  private final VisitMap.Hierarchy network;
  private final Map<String, String> kept;
  private final Map<Long, Set<VisitKind>> used = new ConcurrentHashMap<>();
  private final SetMultimap<Long, VisitKind> inTables =
      MultimapBuilder.hashKeys().enumSetValues(VisitKind.class).build();
  private @Nullable SetMultimap<String, VisitKind> inherited;

  /**
   * @param ancestors any {@code concept_ancestor} tables; they or the network's vocabulary are read
   *     only if needed
   * @param kept what {@link #used} gave in earlier loads. It counts where those are silent
   */
  VisitKinds(
      Concepts concepts,
      List<Table> ancestors,
      VisitMap.Hierarchy network,
      Map<String, String> kept) {
    this.kept = kept;
    this.concepts = concepts;
    this.ancestors = ancestors;
    this.network = network;
  }

  /** Empty if nothing says. */
  Set<VisitKind> of(long concept) throws IOException {
    if (concept == 0 || TOP.containsKey(concept)) {
      return TOP.get(concept);
    }
    Set<VisitKind> kinds = used.get(concept);
    if (kinds == null) {
      kinds = inherited().get(concepts.code(concept));
      kinds =
          kinds.isEmpty() ? VisitKind.setOf(kept.getOrDefault(Long.toString(concept), "")) : kinds;
      used.put(concept, kinds);
    }
    return kinds.isEmpty() ? USUAL.get(concept) : kinds;
  }

  /** By id, what the hierarchy says of the concepts that visits have named. */
  Map<String, String> used() {
    Map<String, String> rows = new HashMap<>();
    used.forEach((concept, kinds) -> rows.put(concept.toString(), VisitKind.written(kinds)));
    return rows;
  }

  /** Those of them that no earlier load has named, or that it classed otherwise. */
  SortedSet<Long> newOrChanged() {
    return used.entrySet().stream()
        .filter(its -> !VisitKind.written(its.getValue()).equals(kept.get(its.getKey().toString())))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The kinds that {@link #used} has for this concept. */
  Set<VisitKind> usedAs(long concept) {
    return used.getOrDefault(concept, Set.of());
  }

  synchronized boolean hasReadHierarchy() {
    return inherited != null;
  }

  /** Every concept that the tables class, used or not, if they were read. */
  synchronized void forEachInTables(BiConsumer<Long, Set<VisitKind>> action) {
    Multimaps.asMap(inTables).forEach(action);
  }

  /** Whether a visit of an earlier load may now be of another kind. */
  boolean differFromKept() throws IOException {
    for (String concept : kept.keySet()) {
      of(Long.parseLong(concept));
    }
    return !used().equals(kept);
  }

  /** The code that release 0.1 gave a visit for its kind. */
  static String formerCode(long concept) {
    Set<VisitKind> kinds = Sets.union(TOP.get(concept), USUAL.get(concept));
    return VisitMap.codeOf(NEW.contains(concept) ? Set.of() : kinds);
  }

  private synchronized SetMultimap<String, VisitKind> inherited() throws IOException {
    if (inherited == null) {
      inherited = ImmutableSetMultimap.copyOf(readHierarchy());
    }
    return inherited;
  }

  private SetMultimap<String, VisitKind> readHierarchy() throws IOException {
    SetMultimap<String, VisitKind> kinds =
        MultimapBuilder.hashKeys().enumSetValues(VisitKind.class).build();
    for (Table table : ancestors) {
      table.read(
          List.of("ancestor_concept_id", "descendant_concept_id"),
          row -> {
            long ancestor = row.whole("ancestor_concept_id");
            return TOP_IDS.contains(ancestor)
                ? Map.of(row.whole("descendant_concept_id"), ancestor)
                : Map.<Long, Long>of();
          },
          (found, _) -> found.forEach((under, top) -> inTables.putAll(under, TOP.get(top))));
    }
    inTables.forEach((under, kind) -> kinds.put(concepts.code(under), kind));
    if (ancestors.isEmpty()) {
      Vocabulary vocabulary = network.fetch();
      for (long top : TOP.keySet()) {
        String code =
            concepts.listed(top) != null
                ? concepts.code(top)
                : TOP_CODES.getOrDefault(top, concepts.code(top));
        vocabulary.descendants(code).forEach(under -> kinds.putAll(under, TOP.get(top)));
      }
    }
    return kinds;
  }
}
