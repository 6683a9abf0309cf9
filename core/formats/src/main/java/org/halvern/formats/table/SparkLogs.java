package org.halvern.formats.table;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.Refusal;

/**
 * Tells which files a failed or replaced job has left in a table's folder, by Databricks's markers
 * and by the log of a Spark stream.
 */
final class SparkLogs {
  private static final String STREAM_LOG = "_spark_metadata";
  private static final String COMMITTED = "_committed_";
  private static final String COMPACT = ".compact";
  private static final Pattern JOB = Pattern.compile("-tid-(\\d+)-");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<Path, Predicate<String>> byMarkers = new HashMap<>();
  private final Map<Path, Set<String>> byStream = new HashMap<>();

  private SparkLogs() {}

  static <T> List<T> committedAmong(List<T> parts, Function<T, Path> fileOf) throws IOException {
    var logs = new SparkLogs();
    List<T> committed = new ArrayList<>();
    for (T part : parts) {
      if (logs.isCommitted(TableFolder.inRealFolder(fileOf.apply(part)))) {
        committed.add(part);
      }
    }
    if (committed.isEmpty() && !parts.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "by Spark's log, neither %s nor any other file of its table is committed; copy the table again once its job has ended"
              .formatted(fileOf.apply(parts.getFirst())));
    }
    return committed;
  }

  private boolean isCommitted(Path file) throws IOException {
    Path folder = file.resolveSibling("");
    for (Path table = folder; table != null; table = table.getParent()) {
      if (Files.isDirectory(table.resolve(STREAM_LOG))) {
        Set<String> listed = byStream.containsKey(table) ? byStream.get(table) : ofStream(table);
        byStream.put(table, listed);
        return listed.contains(nameOf(file));
      } else if (!nameOf(table).contains("=")) {
        break; // Only partitions lie between a table and its files.
      }
    }
    Predicate<String> counts =
        byMarkers.containsKey(folder) ? byMarkers.get(folder) : ofMarkers(folder);
    byMarkers.put(folder, counts);
    return counts.test(nameOf(file));
  }

  /**
   * Old markers are cleared away, so a job with neither has been committed. A file that its job's
   * marker does not list is from a task that failed or ran twice.
   */
  private static Predicate<String> ofMarkers(Path folder) throws IOException {
    Set<String> names = Files.isReadable(folder) ? namesIn(folder, 1) : Set.of();
    Set<String> removed = new HashSet<>();
    Set<String> added = new HashSet<>();
    for (String name : names) {
      if (name.startsWith(COMMITTED)) {
        Path marker = folder.resolve(name);
        JsonNode lists = parse(Files.readString(marker), marker);
        lists.path("removed").forEach(one -> removed.add(unzipped(one.asText())));
        lists.path("added").forEach(one -> added.add(unzipped(one.asText())));
      }
    }
    Set<String> present = names.stream().map(SparkLogs::unzipped).collect(Collectors.toSet());
    Set<String> jobs = present.stream().map(SparkLogs::jobOf).collect(Collectors.toSet());
    for (String name : added) {
      // The files of a job that has none left may have been renamed.
      boolean isDue =
          !removed.contains(name) && !jobOf(name).isEmpty() && jobs.contains(jobOf(name));
      if (isDue && !present.contains(name)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            "%s lacks %s, which its %s%s lists; copy the table again"
                .formatted(folder, name, COMMITTED, jobOf(name)));
      }
    }
    return file -> {
      String name = unzipped(file);
      Matcher job = JOB.matcher(name);
      boolean isPending =
          job.find()
              && (names.contains(COMMITTED + job.group(1))
                  ? !added.contains(name)
                  : names.contains("_started_" + job.group(1)));
      return !isPending && !removed.contains(name);
    };
  }

  /** A file may have been compressed after its job. */
  private static String unzipped(String name) {
    return name.replaceFirst("(?i)\\.gz$", "");
  }

  /** Empty if the name shows none. */
  private static String jobOf(String name) {
    Matcher job = JOB.matcher(name);
    return job.find() && name.startsWith("part-") ? job.group(1) : "";
  }

  /** The log has the addresses to which the files were written, so only their names count. */
  private static Set<String> ofStream(Path table) throws IOException {
    Path log = table.resolve(STREAM_LOG);
    Set<String> batches = namesIn(log, 1);
    long last =
        batches.stream()
            .map(name -> name.replace(COMPACT, ""))
            .filter(name -> name.matches("\\d{1,18}"))
            .mapToLong(Long::parseLong)
            .max()
            .orElse(0);
    Set<String> listed = new TreeSet<>();
    boolean isWhole = false;
    for (long batch = last; batch >= 0 && !isWhole; batch--) {
      isWhole = batches.contains(batch + COMPACT);
      Path file = log.resolve(batch + (isWhole ? COMPACT : ""));
      List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
      if (lines.isEmpty() || !lines.getFirst().equals("v1")) {
        throw TableFolder.unreadable(table, "a Spark stream whose log lacks batch " + batch);
      }
      for (String line : lines.subList(1, lines.size())) {
        JsonNode entry = parse(line, file);
        if (entry.path("action").asText().equals("add")) {
          listed.add(TableFolder.unescape(entry.path("path").asText().replaceFirst(".*/", "")));
        }
      }
    }
    Set<String> present = namesIn(table, Integer.MAX_VALUE);
    for (String name : listed) {
      if (!present.contains(name)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            table + " lacks " + name + ", which its " + STREAM_LOG + " lists");
      }
    }
    return listed;
  }

  private static Set<String> namesIn(Path folder, int depth) throws IOException {
    try (Stream<Path> files = Files.walk(folder, depth, FileVisitOption.FOLLOW_LINKS)) {
      return files.map(SparkLogs::nameOf).collect(Collectors.toSet());
    }
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  private static JsonNode parse(String json, Path file) {
    try {
      return JSON.readTree(json);
    } catch (JsonProcessingException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " is damaged: it is not JSON");
    }
  }
}
