package org.halvern.formats.meds;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.VisitKind;
import org.halvern.model.Refusal;

/**
 * What the codes of a MEDS data set mean. The standard fixes only birth and death; the rest are the
 * habits of its published converters.
 */
final class MedsCodes {
  /** What a row with the code tells of. */
  enum Role {
    PLAIN,
    BIRTH,
    SEX,
    DEATH,
    VISIT,
    DISCHARGE,
    INTENSIVE_CARE
  }

  /**
   * @param codes the standard ones first
   * @param unit of its numbers, if the code names one
   */
  record Meaning(Role role, List<String> codes, Set<VisitKind> visit, String unit) {}

  private static final int MAX_REMEMBERED = 1 << 20;
  private static final Pattern IN_VOCABULARY = Pattern.compile("([A-Za-z][A-Za-z0-9 ]*)/([^/].*)");
  private static final Pattern ICD = Pattern.compile("(DIAGNOSIS|PROCEDURE)//ICD//(9|10)//([^/]+)");
  private static final Pattern WITH_UNIT = Pattern.compile("LAB//(?:RESULT//)?\\d+//(?!UNK$)(.+)");

  private final ListMultimap<String, String> parents = ArrayListMultimap.create();
  private final Map<String, Meaning> meanings = new ConcurrentHashMap<>();

  MedsCodes(Collection<Path> metadata) {
    metadata.forEach(this::readMetadata);
  }

  /** Reads {@code metadata/codes.parquet}, whose parent codes tie codes to OMOP's vocabularies. */
  private void readMetadata(Path file) {
    try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(file));
        RowReader rows = reader.rowReader()) {
      boolean hasParents =
          reader.getFileSchema().getColumns().stream()
              .anyMatch(column -> column.fieldPath().topLevelName().equals("parent_codes"));
      while (hasParents && rows.hasNext()) {
        rows.next();
        if (!rows.isNull("code") && !rows.isNull("parent_codes")) {
          for (String parent : rows.getList("parent_codes").strings()) {
            if (parent != null) {
              parents.put(rows.getString("code"), parent);
            }
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          file + " cannot be read as MEDS's code metadata, with a code and a list of parent_codes");
    }
  }

  /** Any thread may call it. */
  Meaning of(String code) {
    if (meanings.size() > MAX_REMEMBERED) {
      meanings.clear();
    }
    return meanings.computeIfAbsent(code, this::find);
  }

  private Meaning find(String code) {
    String upper = Ascii.toUpperCase(code);
    String head = upper.replaceFirst("/.*", "");
    Set<VisitKind> visit =
        switch (head.equals("VISIT") ? upper : head) {
          case "ADMISSION", "HOSPITAL_ADMISSION", "VISIT/IP" -> Set.of(VisitKind.INPATIENT);
          case "VISIT/ERIP" -> Set.of(VisitKind.INPATIENT, VisitKind.EMERGENCY);
          case "ED_REGISTRATION", "VISIT/ER" -> Set.of(VisitKind.EMERGENCY);
          case "VISIT/OP" -> Set.of(VisitKind.OUTPATIENT);
          default -> Set.of();
        };
    Role role =
        switch (head) {
          case "MEDS_BIRTH" -> Role.BIRTH;
          case "MEDS_DEATH" -> Role.DEATH;
          case "SEX", "GENDER" -> Role.SEX;
          case "DISCHARGE", "HOSPITAL_DISCHARGE" -> Role.DISCHARGE;
          case "ICU_ADMISSION" -> Role.INTENSIVE_CARE;
          default -> visit.isEmpty() && !head.equals("VISIT") ? Role.PLAIN : Role.VISIT;
        };
    Matcher unit = WITH_UNIT.matcher(code);
    List<String> codes =
        role == Role.SEX ? List.of(Codes.sex(code.replaceFirst(".*/", ""))) : codes(code);
    return new Meaning(role, codes, visit, unit.matches() ? unit.group(1) : "");
  }

  private List<String> codes(String code) {
    List<String> codes = new ArrayList<>();
    Matcher icd = ICD.matcher(code);
    if (icd.matches()) {
      boolean isDiagnosis = icd.group(1).equals("DIAGNOSIS");
      String suffix = isDiagnosis ? "CM" : icd.group(2).equals("9") ? "PROC" : "PCS";
      codes.add(CodeSystems.code("ICD" + icd.group(2) + suffix, icd.group(3)));
    } else if (!IN_VOCABULARY.matcher(code).matches()) {
      // The parents of a code that is in a vocabulary already are only its ancestors.
      parents.get(code).stream()
          .filter(IN_VOCABULARY.asMatchPredicate())
          .map(MedsCodes::spelled)
          .forEach(codes::add);
    }
    codes.add(spelled(code));
    return codes;
  }

  private static String spelled(String code) {
    Matcher parts = IN_VOCABULARY.matcher(code);
    return parts.matches() ? CodeSystems.code(parts.group(1), parts.group(2)) : code;
  }
}
