package org.halvern.language;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.NewerTags;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/**
 * A selector that takes an OMOP table's rows just as the translation of an ATLAS criterion does.
 * Only the exact form counts, so a text that was edited there is read tag by tag.
 *
 * @param concepts those of the standard column, or null for any
 * @param withZero whether rows with no standard concept count too
 * @param sources those of the source column, or null for any
 * @param inEither whether {@code concepts} may also be in the source column
 * @param ways a row passes all filters of at least one
 */
record CriterionRows(
    String table,
    @Nullable Selector concepts,
    boolean withZero,
    @Nullable Selector sources,
    boolean inEither,
    List<List<Selector.Filtered>> ways) {
  static final String PERIODS = "observation_period";
  static final String PERSONS = "person";

  private static final int NONE = -1;

  /**
   * @param table the only one that it is written for, or empty
   * @param concepts the number of that set in the shape
   */
  private record Form(
      String table, int concepts, boolean withZero, int sources, boolean inEither) {}

  private static final String STANDARD = "(* column=standard standard_id:$0|$0 column=standard old";
  private static final String UNMAPPED = "* column=source standard=OMOP:0";

  /** By their {@link Shape}. */
  private static final Map<String, Form> FORMS =
      Map.ofEntries(
          Map.entry(STANDARD + ")", new Form("", 0, false, NONE, false)),
          Map.entry(STANDARD + "|" + UNMAPPED + ")", new Form("", 0, true, NONE, false)),
          ofBothColumns(0, false),
          ofBothColumns(0, true),
          ofBothColumns(1, false),
          ofBothColumns(1, true),
          Map.entry("* rows", new Form("", NONE, false, NONE, false)),
          Map.entry(bySource("* rows", 0), new Form("", NONE, false, 0, false)),
          Map.entry("death", new Form("death", NONE, false, NONE, false)),
          Map.entry(bySource("death", 0), new Form("death", NONE, false, 0, false)),
          Map.entry("period", new Form(PERIODS, NONE, false, NONE, false)),
          Map.entry("sex", new Form(PERSONS, NONE, false, NONE, false)),
          Map.entry(
              "(* standard_id:$0|* source_id:$0|$0 old|* old source:$0)",
              new Form("", 0, false, NONE, true)));

  private static Map.Entry<String, Form> ofBothColumns(int sources, boolean withZero) {
    String byId = "* column=standard standard_id:$0 source_id:$" + sources;
    String byCode = "$0 column=standard old source:$" + sources;
    return Map.entry(
        "(" + byId + "|" + byCode + (withZero ? "|" + bySource(UNMAPPED, sources) : "") + ")",
        new Form("", 0, withZero, sources, false));
  }

  private static String bySource(String rows, int set) {
    return "(" + rows + " source_id:$" + set + "|" + rows + " old source:$" + set + ")";
  }

  /** Null for any other selector. It looks behind no name for filters, so its work is bounded. */
  static @Nullable CriterionRows of(Selector selector, Origins origins) {
    return of(selector, origins, /* isOutermost= */ true);
  }

  private static @Nullable CriterionRows of(
      Selector selector, Origins origins, boolean isOutermost) {
    CriterionRows bare = unfiltered(selector);
    if (bare != null || (!isOutermost && origins.nameOf(selector) != null)) {
      return bare;
    }
    return switch (selector) {
      case Selector.EndOf _, Selector.Today _ -> null;
      case Selector.Filtered filter -> {
        CriterionRows rows = of(filter.of(), origins, false);
        yield rows == null
            ? null
            : rows.with(
                rows.ways.stream()
                    .map(way -> Stream.concat(way.stream(), Stream.of(filter)).toList())
                    .toList());
      }
      case Selector.AnyOf(List<Selector> branches) -> {
        CriterionRows first = null;
        List<List<Selector.Filtered>> ways = new ArrayList<>();
        for (Selector branch : branches) {
          CriterionRows rows = of(branch, origins, false);
          if (rows == null || (first != null && !first.differsOnlyInFilters(rows))) {
            yield null;
          }
          first = rows;
          ways.addAll(rows.ways);
        }
        yield first == null || ways.contains(List.of()) ? null : first.with(ways);
      }
      default -> null;
    };
  }

  static @Nullable CriterionRows unfiltered(Selector selector) {
    return new Shape().rowsOf(selector);
  }

  boolean isUnfiltered() {
    return ways.getFirst().isEmpty();
  }

  private CriterionRows with(List<List<Selector.Filtered>> others) {
    return new CriterionRows(table, concepts, withZero, sources, inEither, others);
  }

  private boolean differsOnlyInFilters(CriterionRows other) {
    return table.equals(other.table)
        && withZero == other.withZero
        && inEither == other.inEither
        && areSame(concepts, other.concepts)
        && areSame(sources, other.sources);
  }

  /** Sets that repeat definitions can be exponentially large, so only plain lists are compared. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(@Nullable Selector one, @Nullable Selector other) {
    return one == other || (one != null && isPlainList(one) && one.equals(other));
  }

  private static boolean isPlainList(Selector set) {
    return set instanceof Selector.Named
        || (set instanceof Selector.AnyOf(List<Selector> codes)
            && codes.stream().allMatch(Selector.Named.class::isInstance));
  }

  /** Writes a selector without its table, and with a number in place of each concept set. */
  private static final class Shape {
    private static final String OTHER = "?";
    private static final int MOST_PARTS = 32;
    private static final Selector YES = new Selector.Code(NewerTags.YES);
    private static final Selector COLUMNS =
        new Selector.AnyOf(List.of(new Selector.Code("standard"), new Selector.Code("source")));
    private static final Set<String> SET_TAGS =
        Set.of(NewerTags.STANDARD_ID, NewerTags.SOURCE_ID, "source");
    private static final Set<String> MARKS =
        Set.of("column=standard", "column=source", "standard=OMOP:0");
    private static final Map<Selector, String> BASES =
        Map.of(
            new Selector.Prefix(""), "*",
            new Selector.Prefix("PERSON:sex:"), "sex",
            new Selector.Code("PERSON:death"), "death",
            new Selector.Code(AsWritten.PERIOD), "period");

    private final Set<String> tables = new HashSet<>();
    private final List<Selector> sets = new ArrayList<>();
    private int parts;

    @Nullable CriterionRows rowsOf(Selector selector) {
      String shape = of(selector);
      // CDM 6.0 has its deaths in the table of persons.
      Form form =
          FORMS.get(shape.equals("(death|death)") && tables.remove(PERSONS) ? "death" : shape);
      if (form == null || tables.size() != 1) {
        return null;
      }
      String table = tables.iterator().next();
      if (form.table.isEmpty() ? !AsWritten.TABLES.contains(table) : !form.table.equals(table)) {
        return null;
      }
      return new CriterionRows(
          table,
          form.concepts == NONE ? null : sets.get(form.concepts),
          form.withZero,
          form.sources == NONE ? null : sets.get(form.sources),
          form.inEither,
          List.of(List.of()));
    }

    private String of(Selector selector) {
      if (++parts > MOST_PARTS) {
        return OTHER;
      }
      return switch (selector) {
        case Selector.AnyOf(List<Selector> branches) when branches.size() < MOST_PARTS ->
            branches.stream().map(this::of).collect(joining("|", "(", ")"));
        case Selector.Tagged(Selector of, String key, Set<String> values) -> {
          if (key.equals(AsWritten.TABLE)) {
            tables.addAll(values);
            String base = of instanceof Selector.Named ? BASES.get(of) : null;
            yield base == null ? numbered(of) : base;
          }
          String mark = key + "=" + String.join(",", values);
          yield MARKS.contains(mark) ? of(of) + " " + mark : OTHER;
        }
        case Selector.TagIn in when in.negated() ->
            in.key().equals(NewerTags.HAS_IDS) && YES.equals(in.codes())
                ? of(in.of()) + " old"
                : OTHER;
        case Selector.TagIn in when SET_TAGS.contains(in.key()) ->
            of(in.of()) + " " + in.key() + ":" + numbered(in.codes());
        case Selector.TagIn in
            when in.key().equals(AsWritten.COLUMN) && COLUMNS.equals(in.codes()) ->
            of(in.of()) + " rows";
        default -> OTHER;
      };
    }

    private String numbered(Selector set) {
      int number = Iterables.indexOf(sets, known -> areSame(known, set));
      if (number < 0) {
        number = sets.size();
        sets.add(set);
      }
      return "$" + number;
    }
  }
}
