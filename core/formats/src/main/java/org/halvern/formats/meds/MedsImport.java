package org.halvern.formats.meds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.TextResults;
import org.halvern.formats.files.FoundFile;
import org.halvern.formats.meds.MedsCodes.Meaning;
import org.halvern.formats.meds.MedsCodes.Role;
import org.halvern.formats.omop.OmopTimes;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.Table;
import org.halvern.formats.table.TableFolder;
import org.halvern.formats.table.TablePart;
import org.halvern.formats.table.When;
import org.halvern.model.Bound;

/** Reads the shards of a MEDS data set. */
public final class MedsImport {
  private static final String TABLE = "data";

  private final MedsCodes codes;

  /** Release 0.2 found the metadata only through a path that spelled out "data". */
  private final MedsCodes previousCodes;

  private final Intake intake;

  private MedsImport(MedsCodes codes, MedsCodes previousCodes, Intake intake) {
    this.codes = codes;
    this.previousCodes = previousCodes;
    this.intake = intake;
  }

  /** The first versions of the flat schema had a patient_id. */
  public static boolean isHeader(Set<String> columns) {
    return columns.containsAll(List.of("time", "code"))
        && (columns.contains("subject_id") || columns.contains("patient_id"));
  }

  public static boolean recognizes(FoundFile file) {
    return file.kind() == FoundFile.Kind.PARQUET
        && file.headers().stream().anyMatch(MedsImport::isHeader);
  }

  /** Also the Parquet files that cannot be opened, so that reading them is refused. */
  public static List<Path> shardsAmong(List<FoundFile> files) {
    return files.stream()
        .filter(file -> file.kind() == FoundFile.Kind.PARQUET)
        .filter(file -> file.headers().stream().allMatch(MedsImport::isHeader))
        .map(FoundFile::path)
        .toList();
  }

  public static void read(List<TablePart> shards, Notation notation, Intake intake)
      throws IOException {
    Set<Path> spelledOut = new LinkedHashSet<>();
    Set<Path> metadata = new LinkedHashSet<>();
    for (TablePart shard : shards) {
      Path file = shard.file();
      metadataOf(file).ifPresent(spelledOut::add);
      Path real = TableFolder.inRealFolder(file);
      metadataOf(file).or(() -> metadataOf(real)).ifPresent(metadata::add);
    }
    metadata.forEach(intake::consulted);
    var codes = new MedsCodes(metadata);
    var reading =
        new MedsImport(
            codes, spelledOut.equals(metadata) ? codes : new MedsCodes(spelledOut), intake);
    intake.declared().table(TABLE);
    for (TablePart shard : shards) {
      intake.take(new Table(TABLE, shard, notation), List.of("time", "code"), reading::entry);
    }
  }

  /** It lies beside the folder "data", however deep in that the shard is. */
  private static Optional<Path> metadataOf(Path shard) {
    return Stream.iterate(shard, Objects::nonNull, Path::getParent)
        .filter(folder -> Table.lowerName(folder).equals(TABLE))
        .findFirst()
        .map(data -> data.resolveSibling("metadata").resolve("codes.parquet"))
        .filter(Files::exists);
  }

  private Entry entry(Row row) {
    String patient = row.patient(row.position("subject_id") >= 0 ? "subject_id" : "patient_id");
    String code = row.literal("code");
    Meaning meaning = Mended.or(codes.of(code), previousCodes.of(code));
    Entry entry =
        new Entry(TABLE, "", patient)
            .inVisit(row.reference(row.position("hadm_id") >= 0 ? "hadm_id" : "visit_id"));
    Fact fact = fact(row, meaning, entry);
    if (meaning.role() != Role.BIRTH && !meaning.codes().equals(List.of("MEDS_DEATH"))) {
      meaning.codes().forEach(fact::code);
    }
    addValue(row, meaning, fact);
    if (fact.has(Codes.ADMISSION) && row.when("end") == null) {
      fact.awaitsDischarge();
    }
    return entry;
  }

  private Fact fact(Row row, Meaning meaning, Entry entry) {
    When time = OmopTimes.cell(row, "time");
    When end = OmopTimes.cell(row, "end");
    String code = row.literal("code");
    boolean isVisit =
        meaning.role() == Role.VISIT || !intake.visitMap().kindsOf(List.of(code)).isEmpty();
    return switch (isVisit ? Role.VISIT : meaning.role()) {
      case BIRTH -> entry.birth(time);
      case DEATH -> entry.death(time);
      case SEX -> entry.sex("");
      case VISIT -> intake.visitMap().add(entry, List.of(code), code, meaning.visit(), time, end);
      case INTENSIVE_CARE -> entry.add(time).until(end).intensiveCare();
      case DISCHARGE -> entry.add(time).endsStay();
      // A row with no time holds for the whole life, as the sex does.
      case PLAIN -> time == null ? entry.sex("") : entry.add(time).until(end);
    };
  }

  private static void addValue(Row row, Meaning meaning, Fact fact) {
    String unit = row.text("unit").isEmpty() ? meaning.unit() : row.text("unit");
    double number = row.number("numeric_value");
    if (Double.isNaN(number)) {
      TextResults.add(row.text("text_value"), unit, fact);
    } else {
      Bound bound = TextResults.boundOf(number, row.text("text_value"));
      fact.value(number, Mended.or(bound, Bound.EXACT), unit);
    }
  }
}
