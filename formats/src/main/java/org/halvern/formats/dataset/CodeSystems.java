package org.halvern.formats.dataset;

import static java.util.Map.entry;

import com.google.common.base.Strings;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spells a code of FHIR or Synthea as OMOP's vocabulary does, so that all formats agree. */
public final class CodeSystems {
  private static final Map<String, String> VOCABULARIES =
      Map.ofEntries(
          entry("http://snomed.info/sct", "SNOMED"),
          entry("urn:oid:2.16.840.1.113883.6.96", "SNOMED"),
          entry("snomed-ct", "SNOMED"),
          entry("http://loinc.org", "LOINC"),
          entry("urn:oid:2.16.840.1.113883.6.1", "LOINC"),
          entry("http://www.nlm.nih.gov/research/umls/rxnorm", "RXNORM"),
          entry("urn:oid:2.16.840.1.113883.6.88", "RXNORM"),
          entry("http://hl7.org/fhir/sid/cvx", "CVX"),
          entry("http://hl7.org/fhir/sid/ndc", "NDC"),
          entry("http://hl7.org/fhir/sid/icd-10", "ICD10"),
          entry("http://hl7.org/fhir/sid/icd-10-cm", "ICD10CM"),
          entry("urn:oid:2.16.840.1.113883.6.90", "ICD10CM"),
          entry("http://hl7.org/fhir/sid/icd-9-cm", "ICD9CM"),
          entry("http://www.cms.gov/medicare/coding/icd10", "ICD10PCS"),
          entry("http://www.ama-assn.org/go/cpt", "CPT4"),
          entry("urn:oid:2.16.840.1.113883.6.12", "CPT4"),
          entry("http://www.cms.gov/medicare/coding/hcpcsreleasecodesets", "HCPCS"),
          entry("http://www.whocc.no/atc", "ATC"),
          entry("http://www.ada.org/cdt", "CDT"));
  private static final Pattern HYPHENATED_NDC = Pattern.compile("(\\d{4,5})-(\\d{3,4})-(\\d{1,2})");

  private CodeSystems() {}

  /**
   * Empty if the code is.
   *
   * @param system a URI or a vocabulary's name; an unknown URI is kept as the prefix
   */
  public static String code(String system, String code) {
    if (code.isEmpty()) {
      return "";
    }
    String vocabulary =
        VOCABULARIES.get(system.toLowerCase(Locale.ROOT).replace("https://", "http://"));
    if (vocabulary == null) {
      vocabulary = system.contains(":") ? system : system.toUpperCase(Locale.ROOT);
    }
    return switch (vocabulary) {
      case "" -> "SOURCE:" + code;
      case "CVX" -> "CVX:" + Strings.padStart(code, 2, '0');
      case "NDC" -> "NDC:" + elevenDigits(code);
      default -> vocabulary + ":" + code;
    };
  }

  private static String elevenDigits(String ndc) {
    Matcher parts = HYPHENATED_NDC.matcher(ndc);
    return parts.matches()
        ? Strings.padStart(parts.group(1), 5, '0')
            + Strings.padStart(parts.group(2), 4, '0')
            + Strings.padStart(parts.group(3), 2, '0')
        : ndc;
  }
}
