package org.halvern.formats.fhir;

import static org.halvern.formats.source.ResourceVersion.NO_TIME;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Map;

/**
 * Remembers among a source's notes when its exports of each type were made, in milliseconds. The
 * empty type stands for all.
 */
record ExportTimes(Map<String, String> notes) {
  private static final String NEWEST = "newest export of ";
  private static final String WHOLE = "whole export of ";

  long newest(String type) {
    return Math.max(get(NEWEST + type), whole(type));
  }

  /** That of the last export which had all resources, and so has left no trace of deleted ones. */
  long whole(String type) {
    return get(notes.containsKey(WHOLE + type) ? WHOLE + type : WHOLE);
  }

  ExportTimes copiedTo(Map<String, String> others) {
    others.putAll(Maps.filterKeys(notes, ExportTimes::isOwn));
    return new ExportTimes(others);
  }

  private static boolean isOwn(String note) {
    return note.startsWith(NEWEST) || note.startsWith(WHOLE);
  }

  void noteAdded(Collection<String> types, Manifests manifests) {
    for (String type : types) {
      put(
          type,
          Math.max(newest(type), manifests.newest()),
          Math.max(whole(type), manifests.wholeAt()));
    }
  }

  void noteReplaced(Collection<String> types, Manifests manifests) {
    for (String type : types) {
      long time = timeOfReplacing(newest(type), manifests);
      put(type, time, time);
    }
  }

  /** The export takes the place of a whole source, whose deletions are forgotten. */
  void noteInsteadOf(ExportTimes former, Manifests manifests) {
    long newest =
        former.notes.keySet().stream()
            .filter(ExportTimes::isOwn)
            .mapToLong(former::get)
            .reduce(NO_TIME, Math::max);
    long time = timeOfReplacing(newest, manifests);
    notes.replaceAll(
        (note, old) -> note.startsWith(WHOLE) && get(note) < time ? Long.toString(time) : old);
    put("", time, Math.max(time, whole("")));
  }

  /** An export with no manifest is newer than all that it replaces. */
  private static long timeOfReplacing(long newest, Manifests manifests) {
    return manifests.newest() != NO_TIME || newest == NO_TIME ? manifests.newest() : newest + 1;
  }

  private void put(String type, long newest, long whole) {
    notes.put(NEWEST + type, Long.toString(newest));
    notes.put(WHOLE + type, Long.toString(whole));
  }

  private long get(String note) {
    return Long.parseLong(notes.getOrDefault(note, "0"));
  }
}
