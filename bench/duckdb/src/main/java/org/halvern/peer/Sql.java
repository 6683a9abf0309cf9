package org.halvern.peer;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.match.plan.EveryEvent;
import org.halvern.model.Times;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Query;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/**
 * Turns a query into SQL over {@code events(code, patient, t, value)}.
 *
 * <p>A pattern is read left to right, keeping the relation (patient, t) of instants at which the
 * steps so far can end. For the next step's instant, the latest of those that is early enough is
 * always the best choice, so one ASOF join decides a gap. Likewise "at least n in a window" holds
 * exactly when the nth latest instant before the window's end is inside it.
 */
final class Sql {
  /** Where the step before ended, and how far from it the next may start. */
  private record Link(String ends, Range gap) {}

  private final CodeRanks codes;
  private final SqlForm strategy;
  private final boolean byDay;
  private final List<String> definitions = new ArrayList<>();

  private Sql(CodeRanks codes, SqlForm strategy, boolean byDay) {
    this.byDay = byDay;
    this.codes = codes;
    this.strategy = strategy;
  }

  /** SQL for the size of the cohort. */
  static String count(Query query, CodeRanks codes, SqlForm strategy) {
    Sql sql = new Sql(codes, strategy, query.byDay());
    String members = sql.members(query.cohort());
    return "WITH " + String.join(",\n", sql.definitions) + "\nSELECT count(*) FROM " + members;
  }

  private String members(Cohort cohort) {
    return define("SELECT DISTINCT patient FROM " + patients(cohort));
  }

  /** A relation with at least one row for each member. */
  private String patients(Cohort cohort) {
    return switch (cohort) {
      // The pool has no vague births.
      case Cohort.Matching(Pattern pattern) ->
          ends(EveryEvent.withAllBirths(pattern), null, List.of());
      case Cohort.Union(List<Cohort> branches) ->
          unite("patient", branches.stream().map(this::patients).toList());
      case Cohort.Intersection(List<Cohort> included, List<Cohort> excluded) -> {
        StringBuilder joins = new StringBuilder(members(included.getFirst()));
        for (Cohort part : included.subList(1, included.size())) {
          joins.append(" SEMI JOIN ").append(patients(part)).append(" USING (patient)");
        }
        for (Cohort part : excluded) {
          joins.append(" ANTI JOIN ").append(patients(part)).append(" USING (patient)");
        }
        yield define("SELECT patient FROM " + joins);
      }
    };
  }

  private String ends(Pattern pattern, @Nullable Link link, List<Guard> guards) {
    return switch (pattern) {
      case Pattern.Each(Selector selector) -> step(instants(selector, link), link, guards);
      case Pattern.Edge edge -> step(edge(edge, link), link, guards);
      case Pattern.Guarded(Pattern operand, List<Guard> more) ->
          ends(operand, link, Stream.concat(guards.stream(), more.stream()).toList());
      case Pattern.Alternatives(List<Pattern> branches) ->
          unite("patient, t", branches.stream().map(branch -> ends(branch, link, guards)).toList());
      case Pattern.Sequence(List<Pattern> parts, List<Range> gaps) -> {
        String ends = ends(parts.getFirst(), link, List.of());
        for (int i = 0; i < gaps.size(); i++) {
          ends = ends(parts.get(i + 1), new Link(ends, gaps.get(i)), List.of());
        }
        yield ends;
      }
      case Pattern.Spanned(Pattern.Sequence sequence, long maxSeconds) when link == null ->
          spanned(sequence, maxSeconds);
      case Pattern.Spanned _,
          Pattern.Picked _,
          Pattern.Completion _,
          Pattern.Births _,
          Pattern.Periods _ ->
          throw unsupported();
    };
  }

  /** Of plain steps. A later end never has an earlier latest start, so the same joins find it. */
  private String spanned(Pattern.Sequence sequence, long maxSeconds) {
    String ends =
        define("SELECT patient, t, t AS began FROM " + plainStep(sequence.parts().getFirst()));
    for (int i = 0; i < sequence.gaps().size(); i++) {
      Range gap = sequence.gaps().get(i);
      ends =
          define(
              "SELECT a.patient, a.t, b.began FROM %s a ASOF JOIN %s b ON a.patient = b.patient AND %s >= b.t WHERE %s AND %s"
                  .formatted(
                      plainStep(sequence.parts().get(i + 1)),
                      ends,
                      shifted("a.t", -gap.min()),
                      notBefore("b.t", -gap.max()),
                      notBefore("b.began", -maxSeconds)));
    }
    return ends;
  }

  private String plainStep(Pattern step) {
    if (step instanceof Pattern.Each(Selector selector)) {
      return instants(selector, null);
    }
    throw unsupported();
  }

  private String step(String instants, @Nullable Link link, List<Guard> guards) {
    List<Guard.Between> betweens = new ArrayList<>();
    List<Guard.Around> arounds = new ArrayList<>();
    List<Guard.Age> ages = new ArrayList<>();
    for (Guard guard : guards) {
      switch (guard) {
        case Guard.Between between -> betweens.add(between);
        case Guard.Around around -> arounds.add(around);
        case Guard.Age age -> ages.add(age);
        default -> throw unsupported();
      }
    }
    betweens.removeIf(guard -> decidingCount(guard.count()) == 0);
    arounds.removeIf(guard -> decidingCount(guard.count()) == 0);
    String kept = link == null ? instants : follow(instants, link, betweens);
    for (Guard.Age age : ages) {
      kept = aged(kept, age);
    }
    for (Guard.Around around : arounds) {
      kept = around(kept, around);
    }
    return kept;
  }

  private String aged(String rows, Guard.Age age) {
    String years = "year(%1$s) - year(%2$s)";
    if (age.turns() != Guard.Age.Turns.AT_NEW_YEAR) {
      years += " - (month(%1$s) * 32 + day(%1$s) < month(%2$s) * 32 + day(%2$s))::INTEGER";
    }
    return define(
        "SELECT a.patient, a.t FROM %s a JOIN %s b USING (patient) WHERE %s"
            .formatted(
                rows,
                extreme(scan(Guard.Age.BIRTH), true),
                CodeRanks.compare(
                    years.formatted("epoch_ms(a.t * 1000::BIGINT)", "epoch_ms(b.t * 1000::BIGINT)"),
                    age.comparison(),
                    age.years())));
  }

  private String follow(String instants, Link link, List<Guard.Between> guards) {
    Range gap = link.gap();
    if (guards.isEmpty()) {
      return having(instants, link.ends(), 1, new Range(-gap.max(), -gap.min()), true);
    }
    String latest = shifted("a.t", -gap.min());
    String rows = instants;
    for (Guard.Between guard : guards) {
      if (guard.count().atLeast()) {
        String term = ranked(instants(guard.term(), link), guard.count().limit());
        rows =
            define(
                "SELECT a.patient, a.t, least(%s, b.nth - 1) AS latest FROM %s a ASOF JOIN %s b ON a.patient = b.patient AND a.t > b.t WHERE b.nth IS NOT NULL"
                    .formatted(latest, rows, term));
        latest = "a.latest";
      }
    }
    String join =
        strategy == SqlForm.RANGE_JOIN
            ? "SELECT a.patient, a.t, max(b.t) AS previous FROM %s a JOIN %s b ON a.patient = b.patient AND %s >= b.t WHERE %s GROUP BY ALL"
            : "SELECT a.patient, a.t, b.t AS previous FROM %s a ASOF JOIN %s b ON a.patient = b.patient AND %s >= b.t WHERE %s";
    rows = define(join.formatted(rows, link.ends(), latest, notBefore("b.t", -gap.max())));
    for (Guard.Between guard : guards) {
      if (!guard.count().atLeast()) {
        rows = fewBetween(rows, narrowed(guard.term(), rows), guard.count().limit());
      }
    }
    return rows;
  }

  private String fewBetween(String rows, String term, long most) {
    if (strategy == SqlForm.RANGE_JOIN && most == 0) {
      return define(
          "SELECT * FROM %s a ANTI JOIN %s b ON a.patient = b.patient AND b.t < a.t AND b.t > a.previous"
              .formatted(rows, term));
    }
    return define(
        "SELECT a.* FROM %s a ASOF LEFT JOIN %s b ON a.patient = b.patient AND a.t > b.t WHERE b.nth IS NULL OR b.nth <= a.previous"
            .formatted(rows, ranked(term, most + 1)));
  }

  private String around(String rows, Guard.Around guard) {
    String term = narrowed(guard.term(), rows);
    return having(
        rows, term, decidingCount(guard.count()), guard.offsets(), guard.count().atLeast());
  }

  /** The rows that have (or else that lack) n of the term's instants at these offsets. */
  private String having(String rows, String term, long n, Range offsets, boolean wanted) {
    boolean openStart = offsets.min() <= -Times.FOREVER;
    boolean openEnd = offsets.max() >= Times.FOREVER;
    if (n == 1 && (openStart || openEnd || strategy == SqlForm.RANGE_JOIN)) {
      String others = openStart || openEnd ? extreme(term, openStart) : term;
      return define(
          "SELECT a.patient, a.t FROM %s a %s JOIN %s b ON a.patient = b.patient AND %s AND b.t <= %s"
              .formatted(
                  rows,
                  wanted ? "SEMI" : "ANTI",
                  others,
                  notBefore("b.t", offsets.min()),
                  shifted("a.t", offsets.max())));
    }
    return define(
        "SELECT a.patient, a.t FROM %s a ASOF %s %s b ON a.patient = b.patient AND %s >= b.t WHERE %s(b.nth IS NOT NULL AND %s)"
            .formatted(
                rows,
                wanted ? "JOIN" : "LEFT JOIN",
                ranked(term, n),
                shifted("a.t", offsets.max()),
                wanted ? "" : "NOT ",
                notBefore("b.nth", offsets.min())));
  }

  /** Adds {@code nth}: the nth latest instant, counting the row's own as the first. */
  private String ranked(String term, long n) {
    return define(
        n == 1
            ? "SELECT patient, t, t AS nth FROM " + term
            : "SELECT patient, t, lag(t, %s) OVER (PARTITION BY patient ORDER BY t) AS nth FROM (SELECT DISTINCT patient, t FROM %s)"
                .formatted(n - 1, term));
  }

  private String edge(Pattern.Edge edge, @Nullable Link link) {
    String extreme = extreme(instants(edge.of(), link), edge.first());
    return edge.kept().equals(edge.of())
        ? extreme
        : define(
            "SELECT * FROM %s SEMI JOIN %s USING (patient, t)"
                .formatted(extreme, scan(edge.kept())));
  }

  private String extreme(String instants, boolean first) {
    return define(
        "SELECT patient, %s(t) AS t FROM %s GROUP BY patient"
            .formatted(first ? "min" : "max", instants));
  }

  private String instants(Selector selector, @Nullable Link link) {
    return link == null ? distinctIfWanted(scan(selector)) : narrowed(selector, link.ends());
  }

  /** The selector's instants, at least for the patients of {@code rows}. */
  private String narrowed(Selector selector, String rows) {
    String all = scan(selector);
    return switch (strategy) {
      case RANGE_JOIN, ASOF -> all;
      case ASOF_NARROWED, ASOF_NARROWED_DISTINCT ->
          distinctIfWanted(
              define("SELECT * FROM %s SEMI JOIN %s USING (patient)".formatted(all, rows)));
    };
  }

  private String distinctIfWanted(String instants) {
    return strategy == SqlForm.ASOF_NARROWED_DISTINCT
        ? define("SELECT DISTINCT patient, t FROM " + instants)
        : instants;
  }

  private String scan(Selector selector) {
    return unite(
        byDay ? "patient, t - (t % 86400 + 86400) % 86400 AS t" : "patient, t",
        codes.conditions(selector).stream().map(c -> "events WHERE " + c).toList());
  }

  private String unite(String columns, List<String> sources) {
    return define(
        sources.stream()
            .map(source -> "SELECT " + columns + " FROM " + source)
            .collect(joining(" UNION ALL ")));
  }

  private String define(String select) {
    String name = "r" + definitions.size();
    definitions.add(name + " AS (" + select + ")");
    return name;
  }

  /** The count whose being reached decides a guard. */
  private static long decidingCount(Guard.Count count) {
    return count.atLeast() ? count.limit() : count.limit() + 1;
  }

  private static String notBefore(String column, long offset) {
    return offset <= -Times.FOREVER ? "true" : column + " >= " + shifted("a.t", offset);
  }

  /** Times are 32-bit for speed, so a shift of more than a few years widens them first. */
  private static String shifted(String time, long seconds) {
    boolean far = Math.abs(seconds) > 2_000 * Times.SECONDS_PER_DAY;
    return "(%s%s + %s)".formatted(time, far ? "::BIGINT" : "", seconds);
  }

  static IllegalArgumentException unsupported() {
    return new IllegalArgumentException("the peer covers only the forms that the workload uses");
  }
}
