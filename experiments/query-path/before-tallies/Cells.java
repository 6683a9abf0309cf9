import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;

/** A breakdown as release 0.3.0 made it: from the list of members, at the coordinator. */
final class Cells {
  static final boolean NEED_MEMBERS = true;

  /** By label, the count and the fingerprint. */
  static Map<String, long[]> of(Findings found) {
    Map<String, long[]> cells = new TreeMap<>();
    for (Member member : found.eachMember()) {
      long fingerprint = Member.fingerprint(member.name().getBytes(UTF_8));
      int age = member.age().orElse(-1);
      int sex = member.sex().map(List.of("female", "male", "other")::indexOf).orElse(-1);
      for (String label : List.of("SEX" + sex, "AGE" + (age < 0 ? -1 : Math.min(90, age - age % 10)), "YEAR" + LocalDate.ofEpochDay(member.indexDate() / 86400).getYear())) {
        long[] cell = cells.computeIfAbsent(label, _ -> new long[2]);
        cell[0]++;
        cell[1] += fingerprint;
      }
    }
    return cells;
  }
}
