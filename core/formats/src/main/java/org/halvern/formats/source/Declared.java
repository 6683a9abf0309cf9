package org.halvern.formats.source;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** What an importer says of a data set as a whole, while it reads it. For one thread. */
public final class Declared {
  /** The tag that every event of a data set has. Its value is one of the {@link #tables}. */
  public static final String TABLE_TAG = "table";

  private final SortedSet<String> tables = new TreeSet<>();
  private final Map<String, String> successors = new HashMap<>();
  private final List<String> errors = new ArrayList<>();
  private final List<String> stops = new ArrayList<>();
  private List<String> respelled = List.of();

  /** The data set has this table or resource type, even if with no rows. */
  public void table(String name) {
    tables.add(name);
  }

  /** The patient's record was merged into another, under which the data set files its events. */
  public void merged(String patient, String successor) {
    successors.put(patient, successor);
  }

  /** See {@link LastRecords}. */
  public void lastRecord(String patient, String last) {
    if (!last.equals(successors.get(patient))) {
      successors.put(LastRecords.keyOf(patient), last);
    }
  }

  /** The export itself says that it is not whole, as FHIR's does in its error files. */
  public void error(String sentence) {
    errors.add(sentence);
  }

  /**
   * The load is saved only with {@code --yes}. The reading goes on, so that every stop is shown.
   */
  public void stop(String sentence) {
    stops.add(sentence);
  }

  /** See {@link LoadOrder#respelled}. */
  public void respelled(Collection<String> prefixes) {
    respelled = List.copyOf(prefixes);
  }

  public List<String> respelled() {
    return respelled;
  }

  public List<String> stops() {
    return Collections.unmodifiableList(stops);
  }

  public SortedSet<String> tables() {
    return Collections.unmodifiableSortedSet(tables);
  }

  public Map<String, String> successors() {
    return Collections.unmodifiableMap(successors);
  }

  public List<String> errors() {
    return Collections.unmodifiableList(errors);
  }
}
