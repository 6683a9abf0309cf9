package org.halvern.synthetic.omop;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The concepts that a library names, with their real ids and codes, and what it tells of them. */
final class NamedConcepts {
  /** Where a definition compares a measurement with a number, and in which unit. */
  record Threshold(double value, int unit) {}

  private static final int MOST_RESULTS = 12;

  private final Map<Integer, Concept> concepts = new LinkedHashMap<>();
  private final Set<String> codes = new HashSet<>();
  private final Multiset<Integer> uses = LinkedHashMultiset.create();
  private final Multiset<Integer> results = LinkedHashMultiset.create();
  private final Map<Integer, Threshold> thresholds = new HashMap<>();
  private final Map<Integer, Integer> parents = new HashMap<>();

  NamedConcepts(Library library) {
    FixedConcepts.ALL.forEach(this::add);
    library.definitions().forEach(definition -> read(definition.expression()));
    results.addAll(FixedConcepts.RESULTS);
  }

  Collection<Concept> all() {
    return concepts.values();
  }

  @Nullable Concept find(int id) {
    return concepts.get(id);
  }

  /** How many definitions include it. */
  int uses(int id) {
    return uses.count(id);
  }

  /** The coded results that are tested most often. */
  List<Integer> results() {
    return Multisets.copyHighestCountFirst(results).elementSet().stream()
        .limit(MOST_RESULTS)
        .toList();
  }

  @Nullable Threshold threshold(int id) {
    return thresholds.get(id);
  }

  /** The concept itself, and then those above it. */
  List<Integer> lineage(int id) {
    List<Integer> lineage = new ArrayList<>();
    for (Integer next = id; next != null; next = parents.get(next)) {
      lineage.add(next);
    }
    return lineage;
  }

  private void read(JsonNode definition) {
    definition.findParents("CONCEPT_ID").forEach(concept -> add(conceptOf(concept)));
    Map<Integer, List<Integer>> sets = new LinkedHashMap<>();
    for (JsonNode set : definition.path("ConceptSets")) {
      sets.put(set.path("id").asInt(), readSet(set.path("expression").path("items")));
    }
    sets.values().stream().flatMap(List::stream).distinct().forEach(uses::add);
    for (JsonNode criterion : definition.findParents("ValueAsNumber")) {
      double value = Math.abs(criterion.path("ValueAsNumber").path("Value").asDouble());
      int unit = criterion.path("Unit").path(0).path("CONCEPT_ID").asInt();
      for (int id : sets.getOrDefault(criterion.path("CodesetId").asInt(-1), List.of())) {
        if (value > 0) {
          thresholds.putIfAbsent(id, new Threshold(value, unit));
        }
      }
    }
    for (JsonNode list : definition.findValues("ValueAsConcept")) {
      list.forEach(concept -> results.add(concept.path("CONCEPT_ID").asInt()));
    }
  }

  /** Returns what is included. A concept is excluded because it lies below something included. */
  private List<Integer> readSet(JsonNode items) {
    List<Integer> included = new ArrayList<>();
    List<Integer> broad = new ArrayList<>();
    List<Integer> excluded = new ArrayList<>();
    for (JsonNode item : items) {
      int id = item.path("concept").path("CONCEPT_ID").asInt();
      boolean isExcluded = item.path("isExcluded").asBoolean();
      (isExcluded ? excluded : included).add(id);
      if (!isExcluded && item.path("includeDescendants").asBoolean()) {
        broad.add(id);
      }
    }
    for (int id : broad.isEmpty() ? List.<Integer>of() : excluded) {
      int parent = broad.get(Math.floorMod(id, broad.size()));
      if (!lineage(parent).contains(id)) {
        parents.putIfAbsent(id, parent);
      }
    }
    return included;
  }

  /** Codes are kept apart, so that any part of the concept table gives the same events. */
  private void add(Concept concept) {
    if (concept.id() != 0 && !concepts.containsKey(concept.id())) {
      boolean isNew = codes.add(concept.vocabulary() + ":" + concept.code());
      concepts.put(
          concept.id(), isNew ? concept : concept.withCode(concept.code() + "-" + concept.id()));
    }
  }

  private static Concept conceptOf(JsonNode json) {
    int id = json.path("CONCEPT_ID").asInt();
    return new Concept(
        id,
        text(json, "CONCEPT_NAME", "Concept " + id),
        text(json, "DOMAIN_ID", Domain.guess(text(json, "VOCABULARY_ID", "")).label),
        text(json, "VOCABULARY_ID", "None"),
        text(json, "CONCEPT_CLASS_ID", "Undefined"),
        text(json, "STANDARD_CONCEPT", "S").replace("N", ""),
        text(json, "CONCEPT_CODE", Integer.toString(id)),
        text(json, "INVALID_REASON", "V").replace("V", ""));
  }

  private static String text(JsonNode json, String field, String otherwise) {
    return CharMatcher.whitespace().trimAndCollapseFrom(json.path(field).asText(otherwise), ' ');
  }
}
