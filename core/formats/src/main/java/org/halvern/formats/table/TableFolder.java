package org.halvern.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.model.Refusal;

/** A table that is a folder: which files are its parts, and which columns its sub-folders give. */
final class TableFolder {
  private static final String DELTA_LOG = "_delta_log";
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  private TableFolder() {}

  /** Table formats with a log keep old files beside the current ones, so the log must decide. */
  static List<Path> parts(Path folder) throws IOException {
    if (Files.isDirectory(folder.resolve(DELTA_LOG))) {
      return currentDeltaParts(folder);
    } else if (Files.isDirectory(folder.resolve(".hoodie"))) {
      throw unreadable(folder, "a Hudi table");
    } else if (Files.isDirectory(folder.resolve("metadata"))
        && Files.isDirectory(folder.resolve("data"))) {
      throw unreadable(folder, "an Iceberg table");
    }
    List<Path> parts = new ArrayList<>();
    for (Path entry : Table.list(folder)) {
      parts.addAll(Files.isDirectory(entry) ? parts(entry) : List.of(entry));
    }
    return parts;
  }

  /** The columns that Hive's layout puts in the names of folders, as in {@code unit=mg}. */
  static Map<String, String> partitions(Path folder, Path part) {
    Map<String, String> columns = new LinkedHashMap<>();
    Path inner = folder.relativize(part);
    for (int level = 0; level < inner.getNameCount() - 1; level++) {
      String name = inner.getName(level).toString();
      int equals = name.indexOf('=');
      if (equals > 0) {
        String value = name.substring(equals + 1);
        columns.put(
            CellText.columnName(name.substring(0, equals)),
            value.equals(NULL_PARTITION) ? "" : unescape(value));
      }
    }
    return columns;
  }

  private static List<Path> currentDeltaParts(Path folder) throws IOException {
    List<Path> log = Table.list(folder.resolve(DELTA_LOG));
    List<Path> commits =
        log.stream().filter(file -> Table.lowerName(file).matches("\\d{20}\\.json")).toList();
    boolean hasCheckpoint =
        log.stream().anyMatch(file -> Table.lowerName(file).contains(".checkpoint"));
    if (commits.isEmpty()
        || (hasCheckpoint && !Table.lowerName(commits.getFirst()).matches("0+\\.json"))) {
      throw unreadable(folder, "a Delta table whose log no longer has its first commits");
    }
    for (int version = 0; version < commits.size(); version++) {
      if (!Table.lowerName(commits.get(version)).matches("0*" + version + "\\.json")) {
        throw unreadable(folder, "a Delta table whose log lacks commit " + version);
      }
    }
    Set<Path> parts = new TreeSet<>();
    for (Path commit : commits) {
      replay(commit, folder, parts);
    }
    for (Path part : parts) {
      if (!part.startsWith(folder.normalize()) || !Files.isRegularFile(part)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, folder + " lacks " + part + ", which its Delta log lists");
      }
    }
    return List.copyOf(parts);
  }

  private static void replay(Path commit, Path folder, Set<Path> parts) throws IOException {
    List<Path> added = new ArrayList<>();
    try (MappingIterator<JsonNode> actions =
        new ObjectMapper().readerFor(JsonNode.class).readValues(commit.toFile())) {
      while (actions.hasNextValue()) {
        JsonNode action = actions.nextValue();
        String mapping = action.at("/metaData/configuration/delta.columnMapping.mode").asText("");
        if (action.path("add").hasNonNull("deletionVector")
            || !(mapping.isEmpty() || mapping.equals("none"))) {
          throw unreadable(folder, "a Delta table with deletion vectors or mapped columns");
        } else if (action.has("add")) {
          added.add(folder.resolve(unescape(action.at("/add/path").asText())).normalize());
        } else if (action.has("remove")) {
          parts.remove(folder.resolve(unescape(action.at("/remove/path").asText())).normalize());
        }
      }
    } catch (JsonProcessingException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, commit + " is damaged: it is not JSON");
    }
    parts.addAll(added);
  }

  /** Unlike in a web form, a plus is itself, and so is a percent sign that starts no escape. */
  private static String unescape(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  private static Refusal unreadable(Path folder, String what) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        folder
            + " is "
            + what
            + ", so its files are not its rows; export it as plain Parquet or CSV");
  }
}
