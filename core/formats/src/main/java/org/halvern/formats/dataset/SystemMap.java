package org.halvern.formats.dataset;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.kept.MapFile;
import org.halvern.formats.table.Table;

/**
 * Says which of OMOP's vocabularies a FHIR code system is, where {@link CodeSystems} does not. What
 * the site says, now or with an earlier load, goes before the URIs that are known here.
 */
public final class SystemMap {
  private static final String NOTE = MapFile.SYSTEMS.note();
  private static final int MAX_SEEN = 1000;
  private static final Map<String, String> KNOWN = new HashMap<>();

  /** Some codes of these vocabularies get the prefix of another. */
  private static final Map<String, String> SIBLINGS =
      Map.of("icd9cm", "icd9proc", "cpt4", "hcpcs", "hcpcs", "cpt4");

  static {
    for (String germany :
        List.of("http://fhir.de/codesystem/bfarm/", "http://fhir.de/codesystem/dimdi/")) {
      KNOWN.put(germany + "atc", "ATC");
      KNOWN.put(germany + "ops", "OPS");
    }
    String france = "http://smt.esante.gouv.fr/terminologie-";
    KNOWN.put(france + "atc", "ATC");
    KNOWN.put(france + "ccam", "CCAM");
    KNOWN.put(france + "cim-10", "CIM10");
    KNOWN.put("http://fhir.hl7.org.uk/codesystem/opcs-4", "OPCS4");
    KNOWN.put("http://dmd.nhs.uk", "DM+D");
    KNOWN.put("http://terminology.hl7.org/codesystem/icd-o-3", "ICDO3");
    String mimic = "http://mimic.mit.edu/fhir/mimic/codesystem/mimic-";
    KNOWN.put(mimic + "diagnosis-icd9", "ICD9CM");
    KNOWN.put(mimic + "diagnosis-icd10", "ICD10CM");
    KNOWN.put(mimic + "procedure-icd9", "ICD9PROC");
    KNOWN.put(mimic + "procedure-icd10", "ICD10PCS");
    KNOWN.put(mimic + "hcpcs-cd", "HCPCS");
    KNOWN.put(mimic + "medication-ndc", "NDC");
  }

  /** By the systems' keys. An empty vocabulary takes back what was said before. */
  private final Map<String, String> said = new HashMap<>();

  /** Likewise, before this load. */
  private final Map<String, String> earlier;

  private final Map<String, String> seen = new ConcurrentHashMap<>();

  /**
   * @param notes those of the kept rows, which have what earlier loads were told
   */
  SystemMap(Map<String, String> notes) {
    earlier = MapFile.SYSTEMS.rowsIn(notes);
    said.putAll(earlier);
  }

  /**
   * Reads a table with the columns system and vocabulary.
   *
   * @return whether a code of an earlier load may now be spelled otherwise
   */
  boolean read(Path file, Notation notation) throws IOException {
    Map<String, String> given = new HashMap<>();
    new Table("systems", file, notation)
        .read(
            List.of("system", "vocabulary"),
            row -> {
              String system = CodeSystems.bareKey(row.literal("system"));
              String vocabulary = CodeSystems.vocabulary(row.literal("vocabulary"));
              if (system.isEmpty()) {
                throw row.bad("system", "system is missing");
              } else if (vocabulary.contains(":")) {
                throw row.bad("vocabulary", "vocabulary must be OMOP's name of one, such as ATC");
              } else if (!given.computeIfAbsent(system, _ -> vocabulary).equals(vocabulary)) {
                throw row.bad("system", "an earlier row gives this system another vocabulary");
              }
            });
    boolean isNew = !said.entrySet().containsAll(given.entrySet());
    said.putAll(given);
    return isNew;
  }

  void keepIn(Map<String, String> notes) {
    said.forEach((system, vocabulary) -> notes.put(NOTE + system, vocabulary));
  }

  /**
   * The prefixes under which a site may have codes that are now spelled otherwise. A release that
   * respells the codes of a vocabulary must add its name to those of {@code isAnew}.
   *
   * @param replaced the notes of a source whose place the load takes
   * @param isAnew whether the site's events may come from other rules, or from an unknown map
   */
  Set<String> respelled(Map<String, String> replaced, boolean isAnew) {
    Map<String, String> before = new HashMap<>(MapFile.SYSTEMS.rowsIn(replaced));
    before.putAll(earlier);
    Set<String> prefixes = new TreeSet<>();
    for (String system : Sets.union(Sets.union(said.keySet(), before.keySet()), KNOWN.keySet())) {
      String today = prefixOf(system, said);
      Stream.of(prefixOf(system, before), isAnew ? keyOfPrefix(system) : today)
          .filter(prefix -> !prefix.equals(today))
          .forEach(
              prefix -> prefixes.addAll(List.of(prefix, SIBLINGS.getOrDefault(prefix, prefix))));
    }
    return prefixes;
  }

  private static String prefixOf(String system, Map<String, String> names) {
    return keyOfPrefix(nameIn(names, system));
  }

  private static String keyOfPrefix(String name) {
    return CodeSystems.bareKey(CodeSystems.vocabulary(name));
  }

  /** Whether a code with no qualifier has one of those that {@link #respelled} gave. */
  public static boolean hasPrefixAmong(Set<String> prefixes, String code) {
    // A URI has colons of its own, and so may the code.
    return IntStream.range(0, code.length())
        .filter(at -> code.charAt(at) == ':')
        .anyMatch(at -> prefixes.contains(CodeSystems.bareKey(code.substring(0, at))));
  }

  private static String nameIn(Map<String, String> names, String system) {
    String key = CodeSystems.bareKey(system);
    String name = names.getOrDefault(key, "");
    return name.isEmpty() ? KNOWN.getOrDefault(key, system) : name;
  }

  /** The vocabulary's name, or else the system itself. Any thread may call it. */
  public String nameOf(String system) {
    String name = seen.get(system);
    if (name == null) {
      name = nameIn(said, system);
      if (seen.size() < MAX_SEEN) {
        seen.put(system, name);
      }
    }
    return name;
  }

  /** Whether its codes keep a URI as their prefix. */
  public boolean isUnknown(String system) {
    return CodeSystems.vocabulary(nameOf(system)).contains(":");
  }
}
