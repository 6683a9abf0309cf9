package org.halvern.formats.meds;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.omop.OmopCodes;

/** Finds the concepts that a MEDS code names, in its own parts or among its parents. */
final class StandardCodes {
  private static final Pattern ONE_SLASH = Pattern.compile("([A-Za-z][A-Za-z0-9 ]*)/([^/].*)");
  private static final Pattern PARENT =
      Pattern.compile("([A-Za-z][\\w -]*)//?((?:(?!//)[^/])(?:(?!//).)*)");
  private static final Pattern ICD_EDITION = Pattern.compile("(9|10)(CM|PCS|PROC)?");

  /** The converter of OMOP writes this for a concept that its table lacks. */
  private static final Pattern UNLISTED =
      Pattern.compile("\\w*concept_id:(?:0,)?(\\d{1,18})(,.*)?");

  /** MIMIC's converter has a description after HCPCS, and UNK is any converter's missing part. */
  private static final Pattern CODE_SHAPE = Pattern.compile("(?=.*\\d)[\\w.-]+");

  /** OMOP's vocabularies of events, beside those that other formats have too. */
  private static final Set<String> OF_OMOP =
      Set.of(
          "CMS PLACE OF SERVICE",
          "OBS PERIOD TYPE",
          "OMOP EXTENSION",
          "RXNORM EXTENSION",
          "TYPE CONCEPT",
          "VISIT");

  /** Groups of a hierarchy, which no row of another format has: ICD's ranges and LOINC's parts. */
  private static final Pattern GROUP = Pattern.compile("ICD\\w+:.*-.*|LOINC:L[PG].*");

  private StandardCodes() {}

  /** A code of the form VOCABULARY/code as every format spells it, and any other as it is. */
  static String spelled(String code) {
    Matcher parts = ONE_SLASH.matcher(code);
    return parts.matches() ? CodeSystems.code(parts.group(1), parts.group(2)) : code;
  }

  /**
   * @param parts the code's, without those that say which row of a happening it is
   */
  static List<String> of(List<String> parts, Metadata metadata) {
    if (ONE_SLASH.matcher(parts.getFirst()).matches() && parts.size() == 1) {
      return List.of(spelled(parts.getFirst()));
    }
    // The parents of a code that is in a vocabulary already are only its ancestors.
    return named(parts, metadata).orElseGet(() -> parents(parts.getFirst(), metadata));
  }

  private static Optional<List<String>> named(List<String> parts, Metadata metadata) {
    String head = Ascii.toUpperCase(parts.getFirst());
    if (parts.size() == 2) {
      Matcher unlisted = UNLISTED.matcher(parts.getLast());
      if (unlisted.matches()) {
        return Optional.of(List.of(OmopCodes.unlisted(Long.parseLong(unlisted.group(1)))));
      } else if (parts.getLast().equals(metadata.conceptId())) {
        return Optional.of(ofConceptId(metadata));
      }
      boolean isConcept =
          parts.equals(List.of(metadata.vocabulary(), metadata.conceptCode()))
              || (OF_OMOP.contains(head) && !parts.getLast().equals(MedsCodes.UNKNOWN))
              || isWellKnown(head, parts.getLast());
      return Optional.of(List.of(CodeSystems.code(head, parts.getLast()))).filter(_ -> isConcept);
    }
    boolean isProcedure = head.equals("PROCEDURE");
    if (parts.size() == 4
        && parts.get(1).equals("ICD")
        && (isProcedure || head.equals("DIAGNOSIS"))) {
      Matcher edition = ICD_EDITION.matcher(Ascii.toUpperCase(parts.get(2)));
      if (edition.matches() && !parts.getLast().equals(MedsCodes.UNKNOWN)) {
        String volume = !isProcedure ? "CM" : edition.group(1).equals("9") ? "PROC" : "PCS";
        return Optional.of(
            List.of(CodeSystems.code("ICD" + edition.group(1) + volume, parts.getLast())));
      }
    }
    // As in DIAGNOSIS//ICD10CM//E11.9 or LAB//LOINC//2160-0//mg/dL.
    if (parts.size() > 2
        && MedsCodes.OF_EVENTS.contains(head)
        && isWellKnown(parts.get(1), parts.get(2))) {
      return Optional.of(
          List.of(
              isProcedure
                  ? CodeSystems.procedureCode(parts.get(1), parts.get(2))
                  : CodeSystems.code(parts.get(1), parts.get(2))));
    }
    return parts.size() > 2 && isWellKnown(head, parts.get(1))
        ? Optional.of(List.of(CodeSystems.code(head, parts.get(1))))
        : Optional.empty();
  }

  /**
   * Until its release 0.7, the converter of OMOP wrote a drug's concept id in place of its code.
   */
  private static List<String> ofConceptId(Metadata metadata) {
    if (!metadata.vocabulary().isEmpty() && !metadata.conceptCode().isEmpty()) {
      return List.of(OmopCodes.of(metadata.vocabulary(), metadata.conceptCode()));
    }
    List<String> mapped = parents("", metadata);
    return mapped.isEmpty() ? List.of("OMOP:" + metadata.conceptId()) : mapped;
  }

  static boolean isWellKnown(String vocabulary, String code) {
    return CODE_SHAPE.matcher(code).matches()
        && CodeSystems.isWellKnown(CodeSystems.code(vocabulary, code));
  }

  private static List<String> parents(String head, Metadata metadata) {
    List<String> codes =
        metadata.parents().stream()
            .map(PARENT::matcher)
            .filter(Matcher::matches)
            // A parent may be another code of the data set, such as this one without its unit.
            .filter(parent -> !parent.group(1).equals(head) || isWellKnown(head, parent.group(2)))
            .map(parent -> CodeSystems.code(parent.group(1), parent.group(2)))
            .filter(GROUP.asMatchPredicate().negate())
            .distinct()
            .toList();
    return codes.stream().filter(code -> !isAncestorAmong(codes, code)).toList();
  }

  private static boolean isAncestorAmong(List<String> codes, String code) {
    return code.startsWith("ICD")
        && codes.stream().anyMatch(other -> other.startsWith(code) && !other.equals(code));
  }
}
