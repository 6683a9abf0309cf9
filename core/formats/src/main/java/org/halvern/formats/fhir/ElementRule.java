package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.dataset.TextResults;

/** What is kept of the elements of one name, wherever they stand. */
record ElementRule(SerializedString name, Kind kind) {
  enum Kind {
    KEPT,
    /** Names, places, attachments, prose, and identifiers that nothing looks up. */
    DROPPED,
    TEXT,
    DISPLAY,
    EXTENSION,
    /** Only its presence counts. */
    MODIFIER,
    /** Dropped if it is a search, which may have any name, or a patient's that nothing follows. */
    URL,
    ANSWER,
    /** Words, which count only if they are a date. */
    WORDS,
    /** A reference that is followed by the hash of its identifier, if it has no id. */
    FOLLOWED,
    /** Likewise, but an event shows the identifier itself if no resource has it. */
    SHOWN
  }

  /** The elements whose text is read as a result. Elsewhere it is prose. */
  private static final Set<String> WITH_TEXT = Set.of("valueCodeableConcept", "conclusionCode");

  /** The other elements in which R4 lets the types that are kept name a patient. */
  private static final Set<String> OF_PERSONS =
      Set.of(
          "actor",
          "asserter",
          "informationSource",
          "performer",
          "receiver",
          "recorder",
          "reportedReference",
          "requester");

  /** FHIR has fewer names. */
  private static final int MAX_KNOWN = 1 << 13;

  private static final Map<String, ElementRule> KNOWN = new ConcurrentHashMap<>();

  static ElementRule of(String name) {
    ElementRule rule = KNOWN.get(name);
    if (rule == null) {
      rule = new ElementRule(new SerializedString(name), kindOf(name));
      if (KNOWN.size() < MAX_KNOWN) {
        KNOWN.put(name, rule);
      }
    }
    return rule;
  }

  /** Of a resource's own element. Only an Encounter is part of a visit. */
  static ElementRule of(String type, String name) {
    ElementRule rule = of(name);
    return rule.is("partOf") && !type.equals("Encounter")
        ? new ElementRule(rule.name, Kind.FOLLOWED)
        : rule;
  }

  private static Kind kindOf(String name) {
    return switch (name) {
      case "address",
          "alias",
          "comment",
          "conclusion",
          "contact",
          "content",
          "description",
          "identifier",
          "lotNumber",
          "name",
          "note",
          "participant",
          "patientInstruction",
          "photo",
          "position",
          "presentedForm",
          "profile",
          "security",
          "source",
          "telecom",
          "valueAttachment",
          "valueSampledData" ->
          Kind.DROPPED;
      case "text" -> Kind.TEXT;
      case "display" -> Kind.DISPLAY;
      case "extension" -> Kind.EXTENSION;
      case "modifierExtension" -> Kind.MODIFIER;
      case "reference" -> Kind.URL;
      case "valueString" -> Kind.ANSWER;
      case "subject",
          "patient",
          "focus",
          "other",
          "location",
          "medicationReference",
          "itemReference" ->
          Kind.FOLLOWED;
      case "context", "encounter", "partOf", "serviceProvider" -> Kind.SHOWN;
      default ->
          name.endsWith("Identifier")
              ? Kind.DROPPED
              : name.endsWith("String") ? Kind.WORDS : Kind.KEPT;
    };
  }

  /**
   * @param holder the object that has the element
   */
  boolean isKept(ElementRule parent, JsonNode holder, JsonNode value) {
    if (parent.kind == Kind.EXTENSION) {
      return is("url") || is("valueDateTime"); // The time of birth.
    }
    return switch (kind) {
      case KEPT, MODIFIER, ANSWER, FOLLOWED, SHOWN -> true;
      case DROPPED -> false;
      case TEXT ->
          parent.is("referenceRange")
              ? NormalRange.isInText(holder)
              : WITH_TEXT.contains(parent.name.getValue());
      case DISPLAY -> parent.is("class");
      case EXTENSION -> parent.is("_birthDate");
      case URL -> !text(value).contains("?") && !namesPatientUnread(parent, holder, text(value));
      case WORDS -> Elements.isDate(value);
    };
  }

  /** An erasure finds a patient's id only where it is followed. */
  private static boolean namesPatientUnread(ElementRule parent, JsonNode holder, String url) {
    if (parent.kind != Kind.KEPT || url.startsWith("#")) {
      return false;
    }
    return url.indexOf('/') >= 0
        ? url.contains("Patient/")
        : text(holder.path("type")).endsWith("Patient")
            || OF_PERSONS.contains(parent.name.getValue());
  }

  /** Whether it is a result that is too long to be read as an answer, and may name anyone. */
  boolean isRemark(ElementRule parent, JsonNode value) {
    return (kind == Kind.ANSWER || (kind == Kind.TEXT && !parent.is("referenceRange")))
        && text(value).length() > TextResults.MAX_ANSWER_CHARS;
  }

  private boolean is(String other) {
    return name.getValue().equals(other);
  }
}
