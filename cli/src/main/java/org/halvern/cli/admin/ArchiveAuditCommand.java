package org.halvern.cli.admin;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.client.HalvernClient;
import org.halvern.model.Draft;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "archive-audit",
    description = {
      "Moves old audit entries from the ledger to files, whose hashes the ledger keeps.",
      "Without --before, it only checks the folder against those hashes."
    })
public final class ArchiveAuditCommand extends HalvernCommand {
  private static final String ARCHIVES = "/v1/admin/audit/archives";

  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--before",
      paramLabel = "DATE",
      description = "Moves the entries before this UTC date, such as 2026-01-31.")
  private @Nullable LocalDate before;

  @Parameters(paramLabel = "FOLDER", description = "Where the files are kept.")
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    try (HalvernClient client = cluster.client()) {
      if (before == null) {
        return verify(client);
      } else if (Files.isRegularFile(folder)) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, folder + " is a file; name a folder");
      }
      ClusterDirectory.createPrivateFolder(folder);
      // Each move adds an entry, which a date in the future would go on moving for ever.
      long newest =
          client.callLedger("GET", "/v1/audit?limit=1", null).at("/entries/0/number").asLong();
      long last = moveOldest(client);
      if (last == 0) {
        out().println("The ledger has no entry from before " + before);
      }
      while (last > 0 && last < newest) {
        last = moveOldest(client);
      }
      return ExitCode.DONE;
    }
  }

  /** The file is synced and read back before anything is removed. Returns its last number, or 0. */
  private long moveOldest(HalvernClient client) throws IOException {
    try (Draft draft = Draft.in(folder)) {
      try (InputStream entries =
              client.downloadFromLedger("/v1/admin/audit/oldest?before=" + before);
          OutputStream out = new GZIPOutputStream(Files.newOutputStream(draft.path()), 1 << 16)) {
        entries.transferTo(out);
      }
      Contents contents = Contents.of(draft.path());
      if (contents.last > 0) {
        Path file = fileOf(contents.first, contents.last);
        if (Files.exists(file) && !Contents.of(file).equals(contents)) {
          throw new Refusal(
              Refusal.Kind.CONFLICT,
              file + " holds other entries, as of another network; name another folder");
        }
        draft.saveAs(file);
        client.callLedger("PUT", ARCHIVES + "/" + contents.last, Map.of("sha256", contents.sha256));
        out().printf("Moved entries %d to %d to %s%n", contents.first, contents.last, file);
        deleteEarlierTries(contents.first, file);
      }
      return contents.last;
    }
  }

  /** An interrupted run may have left a file with the first of the same entries. */
  private void deleteEarlierTries(long first, Path whole) throws IOException {
    String names = String.format(Locale.ROOT, "audit-%015d-*.jsonl.gz", first);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, names)) {
      for (Path other : files) {
        if (!Files.isSameFile(other, whole) && isStartOf(whole, other)) {
          Files.delete(other);
        }
      }
    }
  }

  private static boolean isStartOf(Path whole, Path part) {
    try (InputStream packedWhole = Files.newInputStream(whole);
        InputStream packedPart = Files.newInputStream(part);
        InputStream all = new GZIPInputStream(packedWhole);
        InputStream start = new GZIPInputStream(packedPart)) {
      for (byte[] piece = start.readNBytes(1 << 16);
          piece.length > 0;
          piece = start.readNBytes(1 << 16)) {
        if (!Arrays.equals(piece, all.readNBytes(piece.length))) {
          return false;
        }
      }
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  private int verify(HalvernClient client) throws IOException {
    JsonNode archives = client.callLedger("GET", ARCHIVES, null).path("archives");
    Set<Path> unknown = new TreeSet<>();
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "audit-*.jsonl.gz")) {
        files.forEach(unknown::add);
      }
    }
    int sound = 0;
    for (JsonNode archive : archives) {
      Path file = fileOf(archive.path("first").asLong(), archive.path("last").asLong());
      unknown.remove(file);
      try {
        if (Contents.of(file).sha256.equals(archive.path("sha256").asText())) {
          sound++;
        } else {
          out().println("CHANGED: " + file);
        }
      } catch (IOException e) {
        out().println((Files.exists(file) ? "UNREADABLE: " : "MISSING: ") + file);
      }
    }
    unknown.forEach(file -> out().println("UNKNOWN TO THE LEDGER: " + file));
    int all = archives.size() + unknown.size();
    out().printf("Files that match the ledger's hashes: %d of %d%n", sound, all);
    return sound == all ? ExitCode.DONE : ExitCode.FAILED;
  }

  private Path fileOf(long first, long last) {
    return folder.resolve(String.format(Locale.ROOT, "audit-%015d-%015d.jsonl.gz", first, last));
  }

  private record Contents(long first, long last, String sha256) {
    static Contents of(Path file) throws IOException {
      try (InputStream packed = Files.newInputStream(file);
          var text =
              new HashingInputStream(Hashing.sha256(), new GZIPInputStream(packed, 1 << 16))) {
        // The trail has the whole text of a query, even of one that was refused for its length.
        var anyLength = StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build();
        MappingIterator<JsonNode> entries =
            new ObjectMapper(JsonFactory.builder().streamReadConstraints(anyLength).build())
                .readerFor(JsonNode.class)
                .readValues(text);
        long first = 0;
        long last = 0;
        while (entries.hasNextValue()) {
          last = entries.nextValue().path("number").asLong();
          first = first == 0 ? last : first;
        }
        return new Contents(first, last, text.hash().toString());
      }
    }
  }
}
