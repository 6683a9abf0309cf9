package org.halvern.formats.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.TextInput;
import org.halvern.formats.table.Table;
import org.halvern.model.Refusal;

/** A file, and what its first bytes say that it is. Names are no guide: parts often have none. */
public record FoundFile(Path path, Kind kind) {
  /** What a file holds, once it is unzipped if it is gzipped. */
  public enum Kind {
    FHIR,
    /** Bulk Data's list of an export's files. */
    MANIFEST,
    JSON,
    PARQUET,
    ZIP,
    TEXT,
    EMPTY,
    BINARY
  }

  private static final int HEAD_CHARS = 1 << 14;
  private static final int HEAD_LINES = 32;
  private static final String UNREADABLE = "\1damaged";
  private static final Pattern DOCUMENT =
      Pattern.compile(".*\\.(sql|md|html?|py|r|log|ya?ml)|(.*[^a-z])?(logs?|schema)\\..*");
  private static final Pattern JSON_LINES = Pattern.compile(".*\\.(ndjson|jsonl)(\\.gz)?");
  private static final Pattern JSON_START = Pattern.compile("[\\s\\[]*\\{\\s*\"");
  private static final Splitter CELLS =
      Splitter.on(CharMatcher.anyOf(",;|\t")).trimResults(CharMatcher.anyOf("\" "));

  /** Hidden folders, the work folders of Spark and Delta, and documents that a client fetched. */
  private static final Pattern SIDE_FOLDER =
      Pattern.compile(
          "\\..*|_(temporary|delta_log|change_data|spark_metadata|symlink_format_manifest|_macosx)"
              + "|attachments|lost\\+found");

  /** What Spark, Databricks and Parquet's writers leave beside a table's parts. */
  private static final Pattern MARKER =
      Pattern.compile("\\..*|_(common_)?metadata|_(started|committed)_.*");

  /** All files in a folder and its sub-folders but the hidden ones, in order. */
  public static List<FoundFile> under(Path folder) throws IOException {
    List<FoundFile> found = new ArrayList<>();
    walk(folder, new HashSet<>(), found);
    return found;
  }

  public static FoundFile of(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      return new FoundFile(path, Kind.BINARY); // Reading a pipe would use it up.
    }
    requireReadable(path);
    return new FoundFile(path, Table.isParquet(path) ? Kind.PARQUET : kindOf(path, head(path)));
  }

  /** In lower case. */
  public String name() {
    return Table.lowerName(path);
  }

  /** Whether not even its beginning can be unzipped, so that it may hold anything. */
  public boolean isDamaged() {
    return Files.isRegularFile(path) && head(path).equals(UNREADABLE);
  }

  /** Whether it is named as code, a log or the like, which may mention any column. */
  public boolean isDocument() {
    return DOCUMENT.matcher(name()).matches() && kind != Kind.FHIR;
  }

  public boolean hasJsonLinesName() {
    return JSON_LINES.matcher(name()).matches();
  }

  /**
   * The names, in lower case, that may be its columns: a set for each line that may be a header.
   * None if it cannot be read.
   */
  public List<Set<String>> headers() {
    return switch (kind) {
      case PARQUET -> parquetColumns();
      case JSON -> jsonKeys(path);
      case TEXT ->
          Ascii.toLowerCase(head(path))
              .lines()
              .limit(HEAD_LINES)
              .<Set<String>>map(line -> new HashSet<>(CELLS.splitToList(line)))
              .toList();
      case FHIR, MANIFEST, ZIP, EMPTY, BINARY -> List.of();
    };
  }

  private static void walk(Path folder, Set<Path> seen, List<FoundFile> found) throws IOException {
    if (!seen.add(requireReadable(folder).toRealPath())) {
      return;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.sorted().toList()) {
        String name = Table.lowerName(entry);
        if (!Files.isDirectory(entry)) {
          if (!MARKER.matcher(name).matches()) {
            found.add(of(entry));
          }
        } else if (!SIDE_FOLDER.matcher(name).matches()) {
          walk(entry, seen, found);
        }
      }
    }
  }

  private static Path requireReadable(Path path) {
    if (!Files.isReadable(path)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, path + ": permission denied");
    }
    return path;
  }

  private static Kind kindOf(Path path, String head) {
    if (head.isBlank()) {
      return Kind.EMPTY;
    } else if (head.startsWith("PK\3\4")) {
      return Kind.ZIP;
    } else if (!JSON_START.matcher(head).lookingAt()) {
      return head.chars().anyMatch(c -> c < '\t') ? Kind.BINARY : Kind.TEXT;
    }
    List<Set<String>> objects = jsonKeys(path);
    if (objects.stream().anyMatch(keys -> keys.contains("resourcetype"))) {
      return Kind.FHIR;
    } else if (objects.isEmpty()) {
      return head.contains("\"resourceType\"") && !head.contains("\"eventId\"")
          ? Kind.FHIR
          : Kind.TEXT;
    }
    boolean isManifest =
        objects.getFirst().contains("output")
            && (objects.getFirst().contains("transactiontime")
                || Table.lowerName(path).contains("manifest"));
    return isManifest ? Kind.MANIFEST : Kind.JSON;
  }

  /** Its ASCII characters alone, which is all that tells formats apart, in any encoding. */
  private static String head(Path path) {
    var head = new char[HEAD_CHARS];
    try (InputStream bytes = Files.newInputStream(path);
        Reader text = TextInput.open(bytes, ISO_8859_1)) {
      int length = Math.max(0, text.read(head));
      return CharMatcher.inRange('\1', '~').retainFrom(new String(head, 0, length));
    } catch (IOException damaged) {
      return UNREADABLE;
    }
  }

  /** The keys of its first few objects, up to a resource's type or the first fault. */
  private static List<Set<String>> jsonKeys(Path path) {
    List<Set<String>> objects = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    try (InputStream bytes = Files.newInputStream(path);
        JsonParser json = new JsonFactory().createParser(TextInput.decompressed(bytes))) {
      while (objects.size() < HEAD_LINES && json.nextToken() != null) {
        if (json.currentToken() == JsonToken.START_OBJECT) {
          for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            keys.add(Ascii.toLowerCase(key));
            if (key.equals("resourceType")) {
              return List.of(keys);
            }
            json.nextToken();
            json.skipChildren();
          }
          objects.add(keys);
          keys = new HashSet<>();
        }
      }
      return objects;
    } catch (IOException malformed) {
      return objects.isEmpty() && keys.contains("output") ? List.of(keys) : objects;
    }
  }

  private List<Set<String>> parquetColumns() {
    try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(path))) {
      return List.of(
          reader.getFileSchema().getColumns().stream()
              .map(column -> Ascii.toLowerCase(column.fieldPath().topLevelName()))
              .collect(Collectors.toSet()));
    } catch (IOException | RuntimeException damaged) {
      return List.of();
    }
  }
}
