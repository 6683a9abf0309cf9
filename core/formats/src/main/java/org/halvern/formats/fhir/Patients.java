package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.StandIn;
import org.halvern.formats.table.CellText;
import org.jspecify.annotations.Nullable;

/** Says to whom a resource happened. Once all is learnt, any number of threads may ask. */
final class Patients {
  /** An identifier that more records share is a placeholder. */
  private static final int MAX_RECORDS_OF_ONE = 8;

  /** Which claim counts must depend neither on the order of reading, nor on who is erased. */
  private static final BinaryOperator<String> FIRST_CLAIM =
      BinaryOperator.minBy(Comparator.comparing(id -> Records.digest(EventFields.normal(id))));

  /** What else R4 allows as a subject. */
  static final List<String> OTHER_SUBJECTS = List.of("Group", "Device", "Location");

  /**
   * @param id of the record that counts; empty if there is a problem
   * @param isUnknown whether it may be any patient, as against surely none of this server's
   * @param named the id of the record that the resource names, which may have been merged
   */
  record Subject(String id, String problem, boolean isUnknown, String named) {
    Subject(String id, String problem, boolean isUnknown) {
      this(id, problem, isUnknown, id);
    }

    boolean isSameAs(Subject other) {
      return id.equals(other.id) && problem.equals(other.problem);
    }
  }

  private final JsonIndex index;
  private final Map<String, String> successors = new HashMap<>();
  private final Map<String, String> claimants = new HashMap<>();
  private final Set<String> cutDown = new HashSet<>();
  private final String ownServer;

  Patients(String ownServer, JsonIndex index) {
    this.index = index;
    this.ownServer = ownServer;
  }

  static JsonNode subjectElement(JsonNode resource) {
    return Elements.first(resource, "patient", "subject");
  }

  static boolean isDead(JsonNode patient) {
    // Some servers give the living a date from the year 3000 on. A day and month may come first.
    boolean hasDate = patient.hasNonNull("deceasedDateTime");
    return (hasDate
            ? !text(patient.path("deceasedDateTime")).matches("([^:]{0,14}\\b)?[3-9]\\d{3}\\b.*")
            : patient.has("_deceasedDateTime"))
        || patient.path("deceasedBoolean").asBoolean();
  }

  void learn(JsonNode patient) throws IOException {
    String id = Elements.id(patient);
    for (JsonNode identifier : patient.path("identifier")) {
      String key = FhirReference.keyOf("Patient", identifier);
      ArrayNode ids = JsonNodeFactory.instance.arrayNode();
      index.get(key).forEach(ids::add);
      if (ids.size() <= MAX_RECORDS_OF_ONE) {
        index.put(List.of(key), ids.add(id));
      }
    }
    boolean tellsOfDeath =
        isDead(patient)
            || !Elements.first(patient, "deceasedBoolean", "deceasedDateTime").isMissingNode();
    index.put(List.of("Patient/" + id), BooleanNode.valueOf(tellsOfDeath));
    if (patient.has(Remains.MARK)) {
      cutDown.add(id);
    }
  }

  /** For an index that {@link References} does not fill. */
  void learnOtherSubject(JsonNode resource) throws IOException {
    index.put(List.of(Elements.type(resource) + "/" + Elements.id(resource)), BooleanNode.TRUE);
  }

  /** After every patient has been learnt, since a link may name one by an identifier. */
  void learnLinks(JsonNode patient) {
    String id = Elements.id(patient);
    // Under any other type both records stay in use, and other sites may know either pseudonym.
    linked(patient, "replaced-by").forEach(other -> successors.put(id, other));
    linked(patient, "replaces").forEach(other -> claimants.merge(other, id, FIRST_CLAIM));
  }

  static boolean isMerge(JsonNode link) {
    return Set.of("replaced-by", "replaces").contains(text(link.path("type")));
  }

  /** Whether another record's birth and sex count in place of this one's. */
  boolean isReplaced(String id) {
    return !survivor(id).equals(id) && isInExport(survivor(id));
  }

  private List<String> linked(JsonNode patient, String type) {
    String id = Elements.id(patient);
    List<String> linked = new ArrayList<>(0);
    for (JsonNode link : patient.path("link")) {
      FhirReference other = FhirReference.of(link.path("other"));
      if (id.isEmpty() || !other.mayBe("Patient") || other.isContained() || isForeign(other)) {
        continue;
      }
      List<String> ids = other.id().isEmpty() ? idsOf(other.token()) : List.of(other.id());
      List<String> others = ids.stream().filter(one -> !one.equals(id)).toList();
      if (others.size() == 1 && text(link.path("type")).equals(type)) {
        linked.add(others.getFirst());
      }
    }
    return linked;
  }

  /**
   * @param changed further records whose merges the load may have changed
   * @param untold see {@link UntoldMerges}
   */
  void declareMerges(Declared declared, Set<String> changed, Map<String, String> untold) {
    for (String id : Sets.union(mergedRecords(), changed)) {
      // An erased record's corrections go too, even if this load has undone its merge.
      if (!survivor(id).equals(id) || StandIn.isOne(id)) {
        declared.merged(id, survivor(id));
      }
      if (tellsOfMergeOf(id)) {
        declared.lastRecord(id, lastRecord(id));
      }
    }
    untold.forEach(
        (id, last) -> {
          if (!tellsOfMergeOf(id)) {
            declared.lastRecord(id, last);
          }
        });
  }

  /** A server that deletes a merged record does not say that it was another person's. */
  private boolean tellsOfMergeOf(String id) {
    return successor(id) != null || isInExport(id);
  }

  /** For each merged record, where its merges end. */
  Map<String, String> lastRecords() {
    return Maps.toMap(mergedRecords(), this::lastRecord);
  }

  /** The records that an erasure cut down, and whose events would now count. */
  long countPartedFromErased() {
    return cutDown.stream().filter(id -> !StandIn.isOne(survivor(id))).count();
  }

  boolean isAnyErasedMerged() {
    return mergedRecords().stream().anyMatch(StandIn::isOne);
  }

  /**
   * The record that has this one's events. No merge carries them past an erased record, so it does
   * not matter whether the merge or the erasure came first.
   */
  String survivor(String id) {
    if (successor(id) == null) {
      return id;
    }
    List<String> chain = chainFrom(id);
    return chain.stream().filter(StandIn::isOne).findFirst().orElse(chain.getLast());
  }

  /** By the merges alone, whoever is erased. */
  boolean areOnePerson(Subject one, Subject other) {
    return lastRecord(one.id).equals(lastRecord(other.id)) && one.problem.equals(other.problem);
  }

  private String lastRecord(String id) {
    return chainFrom(id).getLast();
  }

  /** The record, and those into which it was merged in turn. A circle ends at its least id. */
  private List<String> chainFrom(String id) {
    List<String> chain = new ArrayList<>();
    for (String next = id; next != null; next = successor(next)) {
      if (chain.contains(next)) {
        chain.add(Collections.min(chain.subList(chain.indexOf(next), chain.size())));
        break;
      }
      chain.add(next);
    }
    return chain;
  }

  private Set<String> mergedRecords() {
    return Sets.union(successors.keySet(), claimants.keySet());
  }

  /** A record's own link goes before another's claim to replace it. */
  private @Nullable String successor(String id) {
    return successors.getOrDefault(id, claimants.get(id));
  }

  /** Whether the record is at hand, and no erasure has taken its birth. */
  boolean hasWhole(String id) {
    return isInExport(id) && !cutDown.contains(id);
  }

  boolean isInExport(String id) {
    return has("Patient", id);
  }

  private boolean has(String type, String id) {
    return !index.get(type + "/" + id).isMissingNode();
  }

  /** Whether the export's record of the patient says that they are dead, or that they are not. */
  boolean tellsOfDeath(String id) {
    return index.get("Patient/" + id).asBoolean();
  }

  /**
   * @param container holds the resource, or is the resource
   */
  Subject subjectOf(JsonNode resource, JsonNode container) {
    return resolve(FhirReference.of(subjectElement(resource)), container);
  }

  /** Of a Patient, or of a resource that is or contains history. */
  Subject ownSubjectOf(JsonNode resource) {
    if (Elements.type(resource).equals("Patient")) {
      String id = Elements.id(resource);
      return CellText.meansNothing(id) ? new Subject("", "it has no id", false) : ofRecord(id);
    }
    return subjectOf(
        subjectElement(resource).isMissingNode()
            ? Resources.partsOf(resource).getFirst()
            : resource,
        resource);
  }

  /**
   * @param own that of the container, which may be the part itself
   */
  Subject subjectOfPart(JsonNode part, JsonNode container, Subject own) {
    FhirReference named = FhirReference.of(subjectElement(part));
    return named.isAbsent() || named.id().equals("#") || part.equals(container)
        ? own
        : resolve(named, container);
  }

  Subject resolve(FhirReference subject, JsonNode container) {
    if (subject.isAbsent() || (!subject.id().isEmpty() && CellText.meansNothing(subject.id()))) {
      return new Subject("", "it names no patient", false);
    } else if (!subject.mayBe("Patient") || isOtherSubject(subject, container)) {
      return new Subject("", "its subject is no patient", false);
    } else if (isForeign(subject)) {
      return new Subject("", "its patient is another server's, where ids mean other people", false);
    } else if (subject.isContained()) {
      return byIdentifiers(
          subject.within(container).path("identifier").valueStream().map(FhirReference::token));
    }
    return subject.id().isEmpty()
        ? byIdentifiers(Stream.of(subject.token()))
        : ofRecord(subject.id());
  }

  Subject ofRecord(String id) {
    return new Subject(survivor(id), "", false, id);
  }

  private boolean isForeign(FhirReference reference) {
    return reference.isForeignTo(ownServer);
  }

  private boolean isOtherSubject(FhirReference subject, JsonNode container) {
    if (subject.isContained()) {
      return OTHER_SUBJECTS.contains(Elements.type(subject.within(container)));
    }
    return subject.type().isEmpty()
        && !isInExport(subject.id())
        && OTHER_SUBJECTS.stream().anyMatch(type -> has(type, subject.id()));
  }

  private Subject byIdentifiers(Stream<String> tokens) {
    List<String> records =
        tokens
            .map(this::idsOf)
            .filter(ids -> lastRecordsOf(ids).size() == 1)
            .flatMap(List::stream)
            .distinct()
            .toList();
    List<String> found = lastRecordsOf(records);
    if (found.size() != 1) {
      return new Subject("", "no one Patient of the export has the identifier that it names", true);
    }
    // An erasure takes no resource that may be that of a record which stays.
    boolean areAllErased = records.stream().allMatch(id -> StandIn.isOne(survivor(id)));
    return ofRecord(
        records.size() == 1 || areAllErased ? Collections.min(records) : found.getFirst());
  }

  private List<String> lastRecordsOf(List<String> ids) {
    return ids.stream().map(this::lastRecord).distinct().toList();
  }

  private List<String> idsOf(String token) {
    return token.isEmpty()
        ? List.of()
        : index
            .get("Patient?" + FhirReference.digest(token))
            .valueStream()
            .map(Elements::text)
            .toList();
  }
}
