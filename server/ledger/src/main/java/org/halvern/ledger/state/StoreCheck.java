package org.halvern.ledger.state;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;

/**
 * Checks the checkpoints of one store against the checksums that their files were written with.
 * Whoever takes a checksum of a file later would otherwise vouch for any damage since.
 */
public final class StoreCheck {
  private static final String TABLE = ".sst";
  private static final String BLOB = ".blob";
  private static final String MANIFEST = "MANIFEST-";

  /** The files of the last checkpoint that passed. A store never uses a name twice. */
  private Set<String> checked = Set.of();

  /** Whether the store never changes the file once it is written. */
  public static boolean isImmutable(Path file) {
    return file.toString().endsWith(TABLE) || file.toString().endsWith(BLOB);
  }

  /**
   * Reads the files that are new since the last call.
   *
   * @throws StoreDamage if one is damaged
   */
  public synchronized void verify(Path checkpoint) throws IOException {
    List<String> files =
        MoreFiles.listFiles(checkpoint).stream()
            .map(file -> checkpoint.relativize(file).toString())
            .toList();
    List<String> added = files.stream().filter(file -> !checked.contains(file)).toList();
    for (String file : files) {
      // It grows under one name, so each checkpoint has its own copy.
      if (file.startsWith(MANIFEST)
          && !ManifestCheck.isIntact(Files.readAllBytes(checkpoint.resolve(file)))) {
        throw new StoreDamage(new IOException(file + " fails its checksums"));
      }
    }
    try (Options options = new Options()) {
      for (String file : added) {
        if (file.endsWith(TABLE)) {
          try (SstFileReader table = new SstFileReader(options)) {
            table.open(checkpoint.resolve(file).toString());
            table.verifyChecksum();
          }
        }
      }
      if (added.stream().anyMatch(file -> file.endsWith(BLOB))) {
        readEveryValue(options, checkpoint);
      }
    } catch (RocksDBException e) {
      throw StoreDamage.orFailure(e);
    }
    checked = Set.copyOf(files);
  }

  /** The library checks a blob file only by reading its values. */
  private static void readEveryValue(Options options, Path checkpoint) throws RocksDBException {
    try (RocksDB db = RocksDB.openReadOnly(options, checkpoint.toString());
        ReadOptions uncached = new ReadOptions().setFillCache(false);
        RocksIterator cursor = db.newIterator(uncached)) {
      cursor.seekToFirst();
      while (cursor.isValid()) {
        cursor.next();
      }
      cursor.status();
    }
  }
}
