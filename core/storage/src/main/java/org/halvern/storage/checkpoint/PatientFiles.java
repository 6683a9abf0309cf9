package org.halvern.storage.checkpoint;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.halvern.storage.Deletions;
import org.halvern.storage.PatientTable;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;

/**
 * The patient table on disk: files that each hold the pairs which arrived after those of the file
 * before. Each is more than twice as long as the next, so there are few, and a pair is written a
 * logarithmic number of times.
 */
public final class PatientFiles {
  private record Stretch(FileRef file, int from, int to) {}

  private final PatientTable table;
  private final Path folder;
  private final List<Stretch> stretches = new ArrayList<>();

  /** When the files were written. Restored ones with erased pairs may be in any order. */
  private int erasedCount;

  public PatientFiles(PatientTable table, Path folder) {
    this.table = table;
    this.folder = folder;
  }

  /** Fills the empty table from a checkpoint's files, and keeps links to them. */
  public synchronized void restore(Path checkpoint, List<FileRef> files) {
    for (FileRef file : files) {
      int from = table.size();
      table.load(checkpoint, file);
      StoreFiles.share(checkpoint.resolve(file.name()), folder.resolve(file.name()));
      stretches.add(new Stretch(file, from, table.size()));
    }
  }

  /** Links files that hold exactly the frozen pairs into a folder. */
  public synchronized List<FileRef> saveTo(Path target, PatientTable.Frozen frozen) {
    int count = frozen.count();
    // After an erasure, no file may stay.
    int kept = frozen.erasedCount() == erasedCount ? stretches.size() : 0;
    if (endOf(kept) != count) {
      while (kept > 0 && isAbsorbed(stretches.get(kept - 1), count)) {
        kept--;
      }
      var added = new Stretch(table.writeTo(folder, frozen, endOf(kept)), endOf(kept), count);
      List<Stretch> absorbed = List.copyOf(stretches.subList(kept, stretches.size()));
      stretches.removeAll(absorbed);
      stretches.add(added);
      absorbed.forEach(stretch -> Deletions.ofFile(folder.resolve(stretch.file.name())));
    }
    erasedCount = frozen.erasedCount();
    List<FileRef> files = stretches.stream().map(Stretch::file).toList();
    files.forEach(f -> StoreFiles.share(folder.resolve(f.name()), target.resolve(f.name())));
    return files;
  }

  private static boolean isAbsorbed(Stretch stretch, int count) {
    return stretch.to - stretch.from <= 2L * (count - stretch.to);
  }

  private int endOf(int stretchCount) {
    return stretchCount == 0 ? 0 : stretches.get(stretchCount - 1).to;
  }
}
