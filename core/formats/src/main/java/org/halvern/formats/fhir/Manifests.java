package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.text;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.formats.TextInput;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.model.Refusal;

/** What the Bulk Data manifests beside an export's files say that it has. There may be none. */
final class Manifests {
  /** A request for some patients, or with any parameter but the types and the format. */
  private static final Pattern OF_A_PART =
      Pattern.compile("/(Group|Patient)/[^/]+/|[?&](?!_type=|_outputFormat=).");

  /** As in manifest-2.json or ?page=2. A longer number may be a year. */
  private static final Pattern PAGE_NUMBER =
      Pattern.compile("(?i)(?:manifest[-_. (]*|page[-_.=/]?)(\\d{1,3})\\)?(?:\\.json)?(?:$|&)");

  private final List<Path> paths;
  private final List<JsonNode> pages = new ArrayList<>();
  private final Map<Path, Long> timesOfFiles = new ConcurrentHashMap<>();

  /** By type, which is empty where files mix types. */
  private final ListMultimap<String, JsonNode> listed =
      MultimapBuilder.treeKeys().arrayListValues().build();

  Manifests(List<Path> paths, Charset encoding) throws IOException {
    this.paths = paths;
    Set<JsonNode> seen = new HashSet<>();
    for (Path path : paths) {
      try (var in = Files.newInputStream(path)) {
        pages.add(new ObjectMapper().readTree(TextInput.open(in, encoding)));
      } catch (JsonProcessingException e) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, path + ": the manifest is malformed or cut short");
      }
      for (String list : List.of("output", "deleted")) {
        for (JsonNode file : pages.getLast().path(list)) {
          if (seen.add(file)) {
            listed.put(text(file.path("type")), file);
          }
        }
      }
    }
  }

  Set<String> types() {
    return listed.keySet();
  }

  /** Whether the export has only what changed since some time. */
  boolean isDelta() {
    return pages.stream().anyMatch(page -> text(page.path("request")).contains("_since="));
  }

  /** Those of the manifests that list files of this type, or else of all. */
  List<String> requestsFor(String type) {
    return pages.stream()
        .filter(
            page ->
                !listed.containsKey(type)
                    || page.path("output").findValuesAsText("type").contains(type))
        .map(page -> text(page.path("request")))
        .filter(request -> !request.isEmpty())
        .toList();
  }

  /**
   * A page does not say its own address, so only numbers in the files' names or links show a gap.
   */
  boolean seemToLackPage() {
    Map<JsonNode, List<Integer>> exports =
        IntStream.range(0, pages.size())
            .boxed()
            .collect(Collectors.groupingBy(page -> pages.get(page).path("transactionTime")));
    for (List<Integer> export : exports.values()) {
      List<String> links =
          export.stream()
              .flatMap(page -> pages.get(page).path("link").valueStream())
              .filter(link -> text(link.path("relation")).equals("next"))
              .map(link -> text(link.path("url")))
              .toList();
      List<String> names =
          export.stream().map(page -> String.valueOf(paths.get(page).getFileName())).toList();
      if (!links.isEmpty()
          && (countsPast(export.size(), names) || countsPast(export.size(), links))) {
        return true;
      }
    }
    return false;
  }

  private static boolean countsPast(int pages, List<String> names) {
    IntSummaryStatistics numbers =
        names.stream()
            .map(PAGE_NUMBER::matcher)
            .filter(Matcher::find)
            .mapToInt(number -> Integer.parseInt(number.group(1)))
            .summaryStatistics();
    return numbers.getMax() > (numbers.getMin() == 0 ? pages - 1 : pages);
  }

  boolean listErrors() {
    return pages.stream().anyMatch(Manifests::listsErrors);
  }

  /** Version 4 of Bulk Data renamed the list. */
  private static boolean listsErrors(JsonNode page) {
    return !page.path("error").isEmpty() || !page.path("outcome").isEmpty();
  }

  /** Whether the export was asked of this server, as {@link FhirReference} spells it. */
  boolean areFrom(String server) {
    return pages.stream()
        .anyMatch(
            page -> FhirReference.server(text(page.path("request"))).startsWith(server + "/"));
  }

  /** A missing node if there is no manifest. */
  JsonNode time() {
    return pages.isEmpty() ? MissingNode.getInstance() : pages.getLast().path("transactionTime");
  }

  /** In milliseconds, the time of the newest. */
  long newest() {
    return pages.stream().mapToLong(Manifests::timeOf).max().orElse(ResourceVersion.NO_TIME);
  }

  /** Of several that seem to be of all resources, the oldest, since each may be of other types. */
  long wholeAt() {
    return pages.stream()
        .filter(page -> !listsErrors(page) && page.path("deleted").isEmpty())
        .filter(page -> !text(page.path("request")).isEmpty())
        .filter(page -> !OF_A_PART.matcher(text(page.path("request"))).find())
        .mapToLong(Manifests::timeOf)
        .filter(time -> time != ResourceVersion.NO_TIME)
        .min()
        .orElse(ResourceVersion.NO_TIME);
  }

  /** In milliseconds, the time of the manifests that lie nearest to a file, if they agree. */
  long timeOf(Path file) {
    return timesOfFiles.computeIfAbsent(file, this::nearestTime);
  }

  private long nearestTime(Path file) {
    for (Path above = file.toAbsolutePath(); above != null; above = above.getParent()) {
      Path folder = above;
      long[] times =
          IntStream.range(0, paths.size())
              .filter(page -> paths.get(page).toAbsolutePath().startsWith(folder))
              .mapToLong(page -> timeOf(pages.get(page)))
              .distinct()
              .toArray();
      if (times.length > 0) {
        return times.length == 1 ? times[0] : ResourceVersion.NO_TIME;
      }
    }
    return ResourceVersion.NO_TIME;
  }

  private static long timeOf(JsonNode page) {
    return ResourceVersion.timeIn(text(page.path("transactionTime")));
  }

  boolean nameTheirServer() {
    return pages.stream().anyMatch(page -> text(page.path("request")).contains("://"));
  }

  /** Clients name the files as they like, so this goes by what the files hold. */
  void requireAllIn(Export export, Survey survey) {
    if (!pages.isEmpty() && pages.stream().allMatch(Manifests::hasNextPage)) {
      throw incomplete("goes on in another page, which is not here");
    }
    for (String type : listed.keySet()) {
      List<JsonNode> files = listed.get(type);
      long wanted = files.stream().mapToLong(file -> file.path("count").asLong()).sum();
      long found =
          type.isEmpty()
              ? survey.counts().values().stream().mapToLong(Long::longValue).sum()
              : survey.counts().getOrDefault(type, 0L);
      if (found < wanted) {
        throw shortOf(type, "resources", wanted, found);
      }
      if (!files.stream().allMatch(file -> file.hasNonNull("count"))) {
        long filled = files.stream().filter(file -> file.path("count").asLong(1) > 0).count();
        long present = type.isEmpty() ? export.files().size() : filesOf(type, export, survey);
        if (present < filled) {
          throw shortOf(type, "files", filled, present);
        }
      }
    }
  }

  /** Also counts the empty files that bear the type's name. */
  private static long filesOf(String type, Export export, Survey survey) {
    return survey.filesOf(type).cardinality()
        + export.files().stream()
            .filter(file -> file.toFile().length() == 0 && FhirFiles.isNamedFor(type, file))
            .count();
  }

  static boolean hasNextPage(JsonNode page) {
    return page.path("link").findValuesAsText("relation").contains("next");
  }

  private Refusal shortOf(String type, String things, long wanted, long found) {
    return incomplete(
        String.format(
            Locale.ROOT,
            "lists %,d %s, but the export has %,d",
            wanted,
            (type.replaceAll("[^A-Za-z]", "") + " " + things).strip(),
            found));
  }

  private Refusal incomplete(String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        "%s %s; finish the download, or remove the manifest to load a part of it on purpose"
            .formatted(paths.getFirst(), problem));
  }
}
