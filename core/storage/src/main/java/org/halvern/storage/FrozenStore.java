package org.halvern.storage;

import java.nio.file.Path;
import java.util.List;
import org.halvern.storage.checkpoint.Checkpoint;
import org.halvern.storage.checkpoint.PatientFiles;
import org.halvern.storage.compaction.Rewrite;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.state.StoreState;

/** A store's contents at one instant, which can be written as a checkpoint while writes go on. */
public final class FrozenStore implements AutoCloseable {
  private final StoreHead head;
  private final StoreHead.Pin pin;
  private final List<StoreHead.Release> releases;
  private final Retention retention;
  private final PatientFiles patients;
  private final PatientTable.Frozen patientPairs;
  private final Path workFolder;
  private final int segmentRows;

  FrozenStore(
      StoreHead head,
      PatientFiles patients,
      PatientTable.Frozen patientPairs,
      Path workFolder,
      int segmentRows) {
    this.head = head;
    this.patients = patients;
    this.patientPairs = patientPairs;
    this.workFolder = workFolder;
    this.segmentRows = segmentRows;
    synchronized (head) {
      releases = head.releases();
      retention = head.retention();
      pin = head.pin();
    }
  }

  /**
   * Fills a folder with links to immutable files, and syncs it. Files of the same name, other than
   * the manifest, have the same bytes in every checkpoint. The tails become a segment of the
   * checkpoint's own, so a checkpoint causes no flush and no compaction in the store.
   */
  public void writeTo(Path target) {
    StoreState state = pin.state;
    // The log is deleted after a checkpoint, which must therefore include no file that is known to
    // be damaged.
    state.segmentFiles().forEach(segment -> head.watch(segment.file::verifyIfTouched));
    StoreFiles.createFolder(target);
    List<FileRef> names = patients.saveTo(target, patientPairs);
    List<Layer> tails = state.tails().stream().filter(tail -> tail.rows() > 0).toList();
    try (var rewrite = new Rewrite(tails, retention, workFolder, segmentRows, () -> false)) {
      rewrite.copyTails();
      StoreState flushed = state.plusSegments(rewrite.outputs());
      new Checkpoint(flushed.withLayers(flushed.segments(), List.of()), releases, names)
          .writeTo(target);
    }
    head.noteSaved(state);
  }

  @Override
  public void close() {
    pin.close();
  }
}
