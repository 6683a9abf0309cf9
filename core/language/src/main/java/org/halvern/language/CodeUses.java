package org.halvern.language;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.model.query.BareCodes;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * What a query reads, for the notes that come from the sites' totals.
 *
 * @param selectors the codes of each selector, before its filters
 * @param missed the codes of which an event that is lacking can add a member, or lengthen a period
 * @param readsAbsence whether it has a negation or a LAST
 */
public record CodeUses(
    List<List<Code>> selectors,
    List<Code> missed,
    boolean readsAbsence,
    boolean readsAge,
    boolean comparesTimes) {
  /** A huge query is not searched to its end. */
  private static final int MOST_CODES = 20_000;

  /**
   * A code, a prefix or an UNDER.
   *
   * @param name as a sentence gives it
   * @param stored all that it stands for
   */
  public record Code(String name, Selector stored) {}

  /**
   * @param readings what each code of the cohort, as written, stands for
   */
  static CodeUses of(Cohort written, IdentityHashMap<Selector, Selector> readings) {
    var sensitivity = new Sensitivity(written);
    var bare = new BareCodes();
    Set<Selector> missed = Sets.newIdentityHashSet();
    sensitivity.missed().forEach(selector -> missed.add(bare.of(selector)));
    Set<Selector> seen = Sets.newIdentityHashSet();
    List<List<Code>> selectors = new ArrayList<>();
    Map<String, Code> missedCodes = new LinkedHashMap<>();
    int count = 0;
    for (Selector selector : Selectors.of(written)) {
      Selector codes = bare.of(selector);
      if (count < MOST_CODES && seen.add(codes)) {
        List<Code> named = new ArrayList<>();
        for (Selector part : Selectors.namedIn(codes)) {
          Selector stored = readings.get(part);
          if (stored != null) {
            named.add(new Code(nameOf(part), stored));
          }
        }
        selectors.add(named);
        count += named.size();
        if (missed.contains(codes)) {
          named.forEach(code -> missedCodes.putIfAbsent(code.name, code));
        }
      }
    }
    return new CodeUses(
        selectors,
        List.copyOf(missedCodes.values()),
        sensitivity.toAbsence(),
        sensitivity.toBirths(),
        sensitivity.toTimes());
  }

  private static String nameOf(Selector part) {
    return switch (part) {
      case Selector.Under(String code, Selector.Under.Reach reach) ->
          (reach == Selector.Under.Reach.BELOW ? "the codes under " : "the codes that map to ")
              + Selectors.quote(code);
      case Selector.Prefix(String text) -> Selectors.quote(text + "*");
      default -> Selectors.quote(((Selector.Code) part).text());
    };
  }
}
