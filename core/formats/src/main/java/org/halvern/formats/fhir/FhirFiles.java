package org.halvern.formats.fhir;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.formats.files.FoundFile;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.model.Refusal;

/**
 * The files of a FHIR export, by what they hold.
 *
 * @param duplicates for each file with the bytes of another, that other. They must not count twice
 *     against a manifest
 */
public record FhirFiles(
    List<Path> withResources, List<Path> manifests, Map<Path, Path> duplicates) {
  /** Those that give events. */
  public static final List<String> TYPES =
      Stream.concat(ClinicalResources.TYPES.stream(), Stream.of("Patient", "Encounter")).toList();

  private static final Pattern UNFINISHED =
      Pattern.compile(".*json.*\\.(part|partial|crdownload|download|aria2)");

  public static FhirFiles among(List<FoundFile> files) throws IOException {
    var found = new FhirFiles(new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>());
    ListMultimap<Long, Path> bySize = ArrayListMultimap.create();
    for (FoundFile file : files) {
      Path path = file.path();
      if (UNFINISHED.matcher(file.name()).matches()) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, path + " is an unfinished download; finish it, or remove it");
      } else if (file.kind() == FoundFile.Kind.MANIFEST) {
        found.manifests.add(path);
      } else if (shouldHoldResources(file)) {
        if (!Files.isRegularFile(path)) {
          throw new Refusal(
              Refusal.Kind.BAD_INPUT,
              path
                  + " is a pipe or a broken link; an export is read several times, so save it as files");
        }
        List<Path> alike = bySize.get(Files.size(path));
        Optional<Path> original = Files.size(path) > 0 ? originalOf(path, alike) : Optional.empty();
        if (original.isPresent()) {
          found.duplicates.put(path, original.get());
        } else {
          found.withResources.add(path);
          alike.add(path);
        }
      }
    }
    return found;
  }

  /**
   * Also a file that is named like one of the export's but holds something else, such as a server's
   * error page, so that reading it is refused. A log or a checksum is not.
   */
  public static boolean shouldHoldResources(FoundFile file) {
    return switch (file.kind()) {
      case FHIR -> true;
      case JSON -> file.hasJsonLinesName() && !typesNamedBy(file.path()).isEmpty();
      case TEXT, EMPTY, BINARY ->
          file.hasJsonLinesName() && !file.name().matches("(.*[^a-z])?logs?[^a-z].*");
      case MANIFEST, PARQUET, ZIP -> false;
    };
  }

  /** The types with events that a file's or a folder's name has as a word. */
  static List<String> typesNamedBy(Path file) {
    return TYPES.stream().filter(type -> isNamedFor(type, file)).toList();
  }

  static boolean isNamedFor(String type, Path file) {
    return Pattern.compile("(?i)(?<![a-z])" + Pattern.quote(type) + "(?![a-z])")
        .matcher(String.valueOf(file.getFileName()))
        .find();
  }

  /** A file that another export has again is read again, since that may undo one in between. */
  List<Path> toRead(Manifests times) {
    SetMultimap<Path, Long> exports = HashMultimap.create();
    List<Path> paths = new ArrayList<>(withResources);
    duplicates.forEach(
        (copy, original) -> {
          exports.put(original, times.timeOf(original));
          long time = times.timeOf(copy);
          if (time != ResourceVersion.NO_TIME && exports.put(original, time)) {
            paths.add(copy);
          }
        });
    return paths;
  }

  private static Optional<Path> originalOf(Path file, List<Path> others) throws IOException {
    for (Path other : others) {
      if (Files.mismatch(file, other) < 0) {
        return Optional.of(other);
      }
    }
    return Optional.empty();
  }
}
