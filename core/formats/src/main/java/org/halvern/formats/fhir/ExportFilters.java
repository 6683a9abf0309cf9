package org.halvern.formats.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.table.TableFolder;

/**
 * Remembers among a source's notes for which part of a server its resources of each type were
 * asked. A filter may name patients, so only its hash is kept.
 */
record ExportFilters(Map<String, String> notes) {
  private static final String NOTE = "filter of ";
  private static final String NONE = "none";
  private static final String SEVERAL = "several";
  private static final Pattern SOME_PATIENTS = Pattern.compile("(?:^|/)((?:Group|Patient)/[^/]+)/");
  private static final Pattern NARROWING =
      Pattern.compile("(patient|_elements|_until|_till|_typePostFetchFilterUrl)=.*");
  private static final String TYPE_FILTER = "_typeFilter=";
  private static final Splitter SEARCHES = Splitter.onPattern(",(?=[A-Z][A-Za-z]+\\?)");

  /** Whether the export has a filter for this type, and the source's resources may not pass it. */
  boolean mayNarrow(String type, Manifests manifests) {
    String filter = filterOf(type, manifests);
    return !filter.equals(NONE) && !filter.equals(notes.get(NOTE + type));
  }

  /** Release 0.4 noted none. */
  boolean knows(String type) {
    return notes.containsKey(NOTE + type);
  }

  /**
   * Writes the notes after a load of these types.
   *
   * @param staying the types of which earlier resources stay
   */
  void noteIn(
      Map<String, String> next,
      Collection<String> types,
      Collection<String> staying,
      Manifests manifests) {
    next.putAll(Maps.filterKeys(notes, note -> note.startsWith(NOTE)));
    for (String type : types) {
      String filter = filterOf(type, manifests);
      if (!staying.contains(type)) {
        next.put(NOTE + type, filter);
      } else if (!manifests.requestsFor(type).isEmpty()) {
        next.computeIfPresent(NOTE + type, (_, old) -> old.equals(filter) ? old : SEVERAL);
      }
    }
  }

  private static String filterOf(String type, Manifests manifests) {
    NavigableSet<String> filters = new TreeSet<>();
    manifests.requestsFor(type).forEach(request -> filters.add(filterIn(request, type)));
    return filters.isEmpty() || filters.contains("")
        ? NONE
        : Hashing.sha256().hashString(filters.toString(), UTF_8).toString();
  }

  private static String filterIn(String request, String type) {
    List<String> pathAndQuery = Splitter.on('?').limit(2).splitToList(request);
    NavigableSet<String> parts = new TreeSet<>();
    Matcher patients = SOME_PATIENTS.matcher(pathAndQuery.getFirst());
    if (patients.find()) {
      parts.add(patients.group(1));
    }
    for (String written : Splitter.on('&').split(pathAndQuery.getLast())) {
      String parameter = TableFolder.unescape(written);
      if (NARROWING.matcher(parameter).matches()) {
        parts.add(parameter);
      } else if (parameter.startsWith(TYPE_FILTER)) {
        SEARCHES
            .splitToStream(parameter.substring(TYPE_FILTER.length()))
            .filter(search -> search.startsWith(type + "?"))
            .forEach(parts::add);
      }
    }
    return String.join("&", parts);
  }
}
