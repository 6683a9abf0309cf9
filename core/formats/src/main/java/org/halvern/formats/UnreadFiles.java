package org.halvern.formats;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.halvern.formats.fhir.FhirFiles;
import org.halvern.formats.files.FoundFile;
import org.halvern.formats.meds.MedsImport;
import org.halvern.formats.omop.OmopImport;
import org.halvern.formats.synthea.SyntheaImport;
import org.halvern.formats.table.Table;
import org.halvern.model.Refusal;

/** Refuses a data set that would leave out a file with events. */
final class UnreadFiles {
  /** A table with {@code person_id} and one of these is one of OMOP's that give events. */
  private static final Pattern OMOP_DATE =
      Pattern.compile(
          "year_of_birth|((condition|drug_exposure|drug_era|device_exposure|visit|visit_detail|observation_period)_start"
              + "|measurement|observation|procedure|specimen|death)_date(time)?");

  private static final List<Set<String>> OTHER_HEADERS =
      List.of(
          Set.of("patient", "code", "time"),
          Set.of("patient", "code", "start"),
          Set.of("patient", "code", "date"),
          Set.of("id", "birthdate", "gender"));

  /** For files whose header cannot be seen: a table's name, and only what data files add to it. */
  private static final Pattern NAMED_AS_DATA =
      Pattern.compile(
          Stream.of(OmopImport.TABLES, SyntheaImport.TABLES, FhirFiles.TYPES)
                  .flatMap(List::stream)
                  .collect(Collectors.joining("|", "(?i)(?:[^a-z]*(?:", ")(?:[^a-z]|part)*?"))
              + "|.*\\.(?:ndjson|jsonl)(?=\\.(?!gz$)))"
              + "(?:\\.(?:csv|tsv|txt|dat|ndjson|jsonl|parquet|avro|orc|xlsx?|xml|sas7bdat|rds|dta|feather|arrow"
              + "|zip|gz|bz2|xz|zst|lz4|7z|tar|\\d+))+");

  private static final Pattern TAR = Pattern.compile(".*\\.(tar(\\.gz)?|tgz)");
  private static final Pattern PART = Pattern.compile("(part|\\d).*(?<!\\.md5|\\.crc|\\.sha256)");

  private UnreadFiles() {}

  static void refuseAnyWithEvents(String format, List<FoundFile> files, Predicate<Path> isRead)
      throws IOException {
    Set<String> read =
        files.stream()
            .filter(file -> isRead.test(file.path()))
            .map(FoundFile::name)
            .collect(Collectors.toSet());
    for (FoundFile file : files) {
      if (isRead.test(file.path()) || file.isDocument()) {
        continue;
      }
      if (file.kind() == FoundFile.Kind.BINARY && file.isDamaged()) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            file.path()
                + " may hold events, but its gzip data is damaged or cut short; mend it, or move it away");
      } else if (holdsEvents(file, read)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            ("%s seems to hold events, but would not be read as part of this %s data set. If it is one of its"
                    + " tables, put it beside the others, named and stored as they are; if not, load it by itself from another folder, or move it away")
                .formatted(file.path(), format));
      }
    }
  }

  private static boolean holdsEvents(FoundFile file, Set<String> read) throws IOException {
    if (TAR.matcher(file.name()).matches()) {
      return tarHoldsEvents(file.path(), read);
    }
    boolean isPart =
        PART.matcher(file.name()).matches()
            && NAMED_AS_DATA
                .matcher(Table.lowerName(file.path().toAbsolutePath().resolveSibling("")) + ".gz")
                .matches();
    return switch (file.kind()) {
      case FHIR -> true;
      case EMPTY, MANIFEST -> false;
      case ZIP ->
          file.name().endsWith(".xlsx")
              ? isUnreadData(file.name(), read)
              : zipHoldsEvents(file.path(), read);
      case BINARY -> isPart || isUnreadData(file.name(), read);
      case JSON, PARQUET, TEXT ->
          isPart
              || file.headers().stream().anyMatch(UnreadFiles::namesEvents)
              || NAMED_AS_DATA.matcher(file.name()).matches();
    };
  }

  /** An archive beside what was unpacked from it holds nothing more. */
  private static boolean isUnreadData(String name, Set<String> read) {
    return NAMED_AS_DATA.matcher(name).matches()
        && !read.contains(name)
        && !read.contains(name.replaceFirst("\\.(zip|bz2|xz|zst|lz4|7z)$", ""));
  }

  private static boolean zipHoldsEvents(Path path, Set<String> read) throws IOException {
    try (var zip = new ZipFile(path.toFile())) {
      return zip.stream().anyMatch(entry -> isUnreadEntry(entry.getName(), read));
    } catch (ZipException damaged) {
      return isUnreadData(Table.lowerName(path), read);
    }
  }

  private static boolean tarHoldsEvents(Path path, Set<String> read) {
    try (InputStream bytes = Files.newInputStream(path);
        var tar = new TarArchiveInputStream(TextInput.decompressed(bytes))) {
      for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
        if (isUnreadEntry(entry.getName(), read)) {
          return true;
        }
      }
      return false;
    } catch (IOException damaged) {
      return true;
    }
  }

  private static boolean isUnreadEntry(String entry, Set<String> read) {
    String name = Ascii.toLowerCase(entry.replaceFirst(".*/", ""));
    return !name.startsWith(".") && isUnreadData(name, read);
  }

  private static boolean namesEvents(Set<String> columns) {
    return OTHER_HEADERS.stream().anyMatch(columns::containsAll)
        || MedsImport.isHeader(columns)
        || (columns.contains("person_id")
            && columns.stream().anyMatch(OMOP_DATE.asMatchPredicate()));
  }
}
