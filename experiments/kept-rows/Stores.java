import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Factory;
import org.halvern.formats.DataSet;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SourceFolder;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes a fifth of a data set's kept rows in several ways, and prints the processor time and the
 * bytes of each. The rows are already grouped by patient.
 *
 * <p>{@code java -Xmx6g -cp 'HALVERN/lib/*' Stores.java DATA_SET EMPTY_FOLDER}
 */
public class Stores {
  interface Way {
    void write(Path folder) throws Exception;
  }

  static final Map<String, List<KeptRow>> PATIENTS = new ConcurrentSkipListMap<>();

  public static void main(String[] args) throws Exception {
    try (RowStore store = RowStore.scratch()) {
      var intake = new Intake(List.of(List.of(_ -> {})), Terms.USUAL, store, () -> {});
      DataSet.inFolder(Path.of(args[0]), null).read(Notation.DEFAULT, intake);
      store.forEachOwner(
          owner -> {
            if (!RowStore.isShared(owner) && owner.hashCode() % 5 == 0) {
              PATIENTS.put(owner, store.rowsOf(owner));
            }
          });
    }
    RocksDB.loadLibrary();
    Path root = Path.of(args[1]);
    for (int round = 0; round < 3; round++) {
      time("RocksDB, two puts a row", root, Stores::puts);
      time("sorted SST files, two keys a row", root, Stores::sortedFiles);
      time("runs, as built", root, Stores::runs);
      time("no compression, no marks", root, folder -> blocks(folder, bytes -> bytes));
      time("zstd 1, no marks", root, folder -> blocks(folder, bytes -> Zstd.compress(bytes, 1)));
      var lz4 = LZ4Factory.fastestInstance().fastCompressor();
      time("LZ4, no marks", root, folder -> blocks(folder, lz4::compress));
    }
  }

  static void time(String name, Path root, Way way) throws Exception {
    Path folder = Files.createTempDirectory(root, "way");
    var system =
        (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.gc();
    long start = system.getProcessCpuTime();
    way.write(folder);
    double nanos = system.getProcessCpuTime() - start;
    double rows = PATIENTS.values().stream().mapToLong(List::size).sum();
    try (Stream<Path> files = Files.walk(folder)) {
      long bytes = files.filter(Files::isRegularFile).mapToLong(f -> f.toFile().length()).sum();
      System.out.printf(
          "%-36s %,.0f rows: %.2f us and %.1f bytes each%n",
          name, rows, nanos / rows / 1000, bytes / rows);
    }
  }

  static void puts(Path folder) throws Exception {
    try (Options options = options();
        RocksDB db = RocksDB.open(options, folder.toString());
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        FlushOptions flush = new FlushOptions()) {
      for (var patient : PATIENTS.entrySet()) {
        try (var batch = new WriteBatch()) {
          for (KeptRow row : patient.getValue()) {
            batch.put(keyOf("r" + patient.getKey(), row), row.body());
            batch.put(keyOf("k", row), patient.getKey().getBytes(UTF_8));
          }
          db.write(unlogged, batch);
        }
      }
      db.flush(flush);
    }
  }

  static void sortedFiles(Path folder) throws Exception {
    List<byte[][]> rows = new ArrayList<>();
    List<byte[][]> keys = new ArrayList<>();
    PATIENTS.forEach(
        (patient, own) -> {
          for (KeptRow row : own) {
            rows.add(new byte[][] {keyOf(patient, row), row.body()});
            keys.add(new byte[][] {keyOf("", row), patient.getBytes(UTF_8)});
          }
        });
    for (List<byte[][]> pairs : List.of(rows, keys)) {
      pairs.sort((a, b) -> Arrays.compareUnsigned(a[0], b[0]));
      try (Options options = options();
          EnvOptions env = new EnvOptions();
          var file = new SstFileWriter(env, options)) {
        file.open(folder.resolve(pairs == rows ? "rows.sst" : "keys.sst").toString());
        byte[] last = null;
        for (byte[][] pair : pairs) {
          if (!Arrays.equals(last, pair[0])) {
            file.put(pair[0], pair[1]);
          }
          last = pair[0];
        }
        file.finish();
      }
    }
  }

  static void runs(Path folder) throws IOException {
    try (SourceFolder source = SourceFolder.lock(folder.resolve("source"), () -> {});
        RowStore store = source.open(0)) {
      for (var patient : PATIENTS.entrySet()) {
        store.keep(patient.getKey(), patient.getValue());
      }
      store.save(List.of());
    }
  }

  static void blocks(Path folder, UnaryOperator<byte[]> codec) throws IOException {
    try (var file = Files.newOutputStream(folder.resolve("blocks"))) {
      for (List<KeptRow> rows : PATIENTS.values()) {
        var bytes = new ByteArrayOutputStream();
        for (KeptRow row : rows) {
          bytes.write(row.key().getBytes(UTF_8));
          bytes.write(row.body());
        }
        file.write(codec.apply(bytes.toByteArray()));
      }
    }
  }

  static Options options() {
    return new Options()
        .setCreateIfMissing(true)
        .setCompressionType(CompressionType.ZSTD_COMPRESSION);
  }

  static byte[] keyOf(String prefix, KeptRow row) {
    return (prefix + "/" + row.table() + "/" + row.key()).getBytes(UTF_8);
  }
}
