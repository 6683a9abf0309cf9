package org.halvern.formats.kept;

import java.util.List;
import java.util.Map;

/**
 * The kept rows of a source after one load. It is saved as JSON before that load is sent.
 *
 * @param id the change id, which each site stores with the load
 * @param number higher than that of any state which the folder had when this was made
 * @param earlier the ids of those states, and of theirs, oldest first
 * @param runs oldest first
 */
record FolderState(
    int version,
    long id,
    long number,
    List<Long> earlier,
    List<Run> runs,
    List<String> tables,
    Map<String, String> notes) {
  /** Of all the folder's files. */
  static final int VERSION = 1;

  static final FolderState EMPTY =
      new FolderState(VERSION, 0, 0, List.of(), List.of(), List.of(), Map.of());

  /**
   * @param id that of the change which wrote it
   * @param deadBytes those of its rows whose place later ones have taken
   */
  record Run(long id, long ownerBytes, long rowBytes, long deadBytes) {}

  FolderState withOnly(Run run, Map<String, String> newNotes) {
    return new FolderState(version, id, number, earlier, List.of(run), tables, newNotes);
  }
}
