package org.halvern.formats.table;

import static org.halvern.formats.table.TableFolder.unescape;
import static org.halvern.formats.table.TableFolder.unreadable;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.model.Refusal;

/** Replays a Delta table's log, and refuses a table whose current files it cannot be sure of. */
final class DeltaLog {
  static final String FOLDER = "_delta_log";

  private static final int MAX_READER_VERSION = 3;

  /**
   * The protocol forbids reading a table with any other. The first two are refused where a commit
   * uses them, and the rest change neither which files count nor how a file is read.
   */
  private static final Set<String> KNOWN_FEATURES =
      Set.of(
          "columnMapping",
          "deletionVectors",
          "timestampNtz",
          "typeWidening",
          "typeWidening-preview",
          "v2Checkpoint",
          "vacuumProtocolCheck",
          "variantShredding",
          "variantType",
          "variantType-preview");

  /** A checkpoint's, checksum's or staged commit's version, or the last of a compacted range. */
  private static final Pattern VERSION_IN_NAME =
      Pattern.compile("\\.?(?:\\d{20}\\.)?00(\\d{18})\\..*");

  private final Path table;
  private final Map<Path, Map<String, String>> parts = new TreeMap<>();
  private JsonNode protocol = MissingNode.getInstance();

  private DeltaLog(Path table) {
    this.table = table;
  }

  /** Each file with its partition values. */
  static Map<Path, Map<String, String>> currentParts(Path table) throws IOException {
    var log = new DeltaLog(table);
    List<Path> commits = log.commits();
    for (Path commit : commits) {
      log.replay(commit);
    }
    log.requireKnownProtocol();
    if (log.newestVersionNamed() >= commits.size()) {
      throw log.lacks(commits.size());
    }
    for (Path part : log.parts.keySet()) {
      if (!part.startsWith(table.normalize()) || !Files.isRegularFile(part)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, table + " lacks " + part + ", which its Delta log lists");
      }
    }
    return log.parts;
  }

  static DeltaVersion versionOf(Path table) throws IOException {
    List<Path> commits = new DeltaLog(table).commits();
    HashCode first = MoreFiles.asByteSource(commits.getFirst()).hash(Hashing.murmur3_128());
    return new DeltaVersion(table, first.toString(), commits.size() - 1);
  }

  private List<Path> commits() throws IOException {
    List<Path> log = Table.list(table.resolve(FOLDER));
    List<Path> commits =
        log.stream().filter(file -> Table.lowerName(file).matches("\\d{20}\\.json")).toList();
    boolean hasCheckpoint =
        log.stream().anyMatch(file -> Table.lowerName(file).contains(".checkpoint"));
    if (commits.isEmpty()
        || (hasCheckpoint && !Table.lowerName(commits.getFirst()).matches("0+\\.json"))) {
      throw unreadable(table, "a Delta table whose log no longer has its first commits");
    }
    for (int version = 0; version < commits.size(); version++) {
      if (!Table.lowerName(commits.get(version)).matches("0*" + version + "\\.json")) {
        throw lacks(version);
      }
    }
    return commits;
  }

  /** Any file of the log may show that the table has gone on past the commits that are here. */
  private long newestVersionNamed() throws IOException {
    long newest = 0;
    try (Stream<Path> files = Files.walk(table.resolve(FOLDER), 2, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.toList()) {
        Matcher named = VERSION_IN_NAME.matcher(Table.lowerName(file));
        if (named.matches()) {
          newest = Math.max(newest, Long.parseLong(named.group(1)));
        } else if (Table.lowerName(file).equals("_last_checkpoint")) {
          newest = Math.max(newest, linesOf(file).getFirst().path("version").asLong());
        }
      }
    }
    return newest;
  }

  private void requireKnownProtocol() {
    int version = protocol.path("minReaderVersion").asInt();
    if (version > MAX_READER_VERSION) {
      throw unreadable(table, "a Delta table of reader version " + version);
    }
    for (JsonNode feature : protocol.path("readerFeatures")) {
      if (!KNOWN_FEATURES.contains(feature.asText())) {
        throw unreadable(table, "a Delta table with the feature " + feature.asText());
      }
    }
  }

  private void replay(Path commit) throws IOException {
    Map<Path, Map<String, String>> added = new HashMap<>();
    for (JsonNode action : linesOf(commit)) {
      String mapping = action.at("/metaData/configuration/delta.columnMapping.mode").asText("");
      if (action.path("add").hasNonNull("deletionVector")
          || !(mapping.isEmpty() || mapping.equals("none"))) {
        throw unreadable(table, "a Delta table with deletion vectors or mapped columns");
      } else if (action.hasNonNull("add")) {
        Map<String, String> values = new LinkedHashMap<>();
        for (var value : action.at("/add/partitionValues").properties()) {
          values.put(CellText.columnName(value.getKey()), value.getValue().asText(""));
        }
        added.put(fileOf(action.path("add")), values);
      } else if (action.hasNonNull("remove")) {
        parts.remove(fileOf(action.path("remove")));
      } else if (action.hasNonNull("protocol")) {
        protocol = action.path("protocol");
      }
    }
    parts.putAll(added);
  }

  private Path fileOf(JsonNode action) {
    return table.resolve(unescape(action.path("path").asText())).normalize();
  }

  private static List<JsonNode> linesOf(Path file) throws IOException {
    try (MappingIterator<JsonNode> lines =
        new ObjectMapper().readerFor(JsonNode.class).readValues(file.toFile())) {
      List<JsonNode> all = lines.readAll();
      if (all.isEmpty()) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, file + " is damaged: it is empty");
      }
      return all;
    } catch (JsonProcessingException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " is damaged: it is not JSON");
    }
  }

  private Refusal lacks(int commit) {
    return unreadable(table, "a Delta table whose log lacks commit " + commit);
  }
}
