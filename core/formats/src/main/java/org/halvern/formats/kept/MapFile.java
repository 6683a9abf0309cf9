package org.halvern.formats.kept;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A file in which a site says what its own codes mean. The source's notes remember it. */
public enum MapFile {
  VISITS("visits"),
  SYSTEMS("systems");

  private final String word;

  MapFile(String word) {
    this.word = word;
  }

  /** Those that a source's notes remember. */
  public static Set<MapFile> in(Map<String, String> notes) {
    return Stream.of(values())
        .filter(file -> notes.keySet().stream().anyMatch(name -> name.startsWith(file.note())))
        .collect(Collectors.toSet());
  }

  /** What those notes remember of it, by its keys. */
  public SortedMap<String, String> rowsIn(Map<String, String> notes) {
    SortedMap<String, String> rows = new TreeMap<>();
    notes.forEach(
        (name, value) -> {
          if (name.startsWith(note())) {
            rows.put(name.substring(note().length()), value);
          }
        });
    return rows;
  }

  /** The option of a load that names it. */
  public String option() {
    return "--" + word;
  }

  /** Stands before each of its keys in the notes. */
  public String note() {
    return word + " ";
  }
}
