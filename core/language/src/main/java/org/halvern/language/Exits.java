package org.halvern.language;

import static org.halvern.model.Times.FOREVER;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.halvern.language.Meaning.Matches;
import org.halvern.language.Meaning.Patients;
import org.halvern.language.grammar.QueryParser.ClippedContext;
import org.halvern.language.grammar.QueryParser.CohortContext;
import org.halvern.language.grammar.QueryParser.ExitContext;
import org.halvern.model.Times;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.TimeScale;
import org.jspecify.annotations.Nullable;

/** Gives LASTING UNTIL, JOINED WITHIN and CLIPPED their meaning. */
record Exits(Analyzer analyzer, Filters filters) {
  /** The first of those clauses, if the chain has any. */
  static @Nullable ParserRuleContext firstOf(CohortContext chain) {
    return chain.lasting() != null
        ? chain.lasting()
        : chain.joined() != null ? chain.joined() : chain.clipped();
  }

  /** Whether a member may be left with no period. */
  static boolean canRemove(Pattern.Periods periods) {
    return periods.isClipped()
        || periods.exits().stream()
            .anyMatch(exit -> exit instanceof Exit.Offset offset && offset.seconds() < 0);
  }

  /** Whether a row that ends before it starts may be left with none. */
  static boolean followsOwnEnds(Pattern.Periods periods) {
    return periods.exits().stream().anyMatch(Exit::followsOwnEnd);
  }

  Meaning apply(Meaning entries, CohortContext chain, Token at) {
    List<Exit> exits = new ArrayList<>();
    Size size = entries.size();
    for (ExitContext exit :
        chain.lasting() == null ? List.<ExitContext>of() : chain.lasting().exit()) {
      Size added = Size.PLACE;
      if (exit.anchor() != null) {
        long seconds = exit.side() == null ? 0 : Literals.offset(exit.duration(), exit.side());
        exits.add(new Exit.Offset(Literals.anchor(exit.anchor()), seconds));
      } else {
        boolean isNext = exit.THE_NEXT() != null;
        Matches of =
            isNext ? analyzer.step(exit.atom(), "follow THE NEXT") : analyzer.spans(exit.atom());
        exits.add(isNext ? new Exit.Next(of.pattern()) : new Exit.SpanEnd(of.pattern()));
        added = of.size();
      }
      size = size.plus(added).checked(exit.getStart());
    }
    List<Exit> all = exits.isEmpty() ? List.of(new Exit.Offset(Anchor.END, 0)) : List.copyOf(exits);
    long gap = chain.joined() == null ? 0 : Literals.seconds(chain.joined().duration());
    Range clip = chain.clipped() == null ? Range.ALWAYS : clip(chain.clipped(), false);
    Range dates = chain.clipped() == null ? Range.ALWAYS : clip(chain.clipped(), true);
    int firstAhead = chain.clipped() == null ? 0 : filters.ahead(chain.clipped().first);
    int lastAhead = chain.clipped() == null ? 0 : filters.ahead(chain.clipped().last);
    Cohort cohort =
        onLeftmost(
            entries.asCohort(),
            pattern -> new Pattern.Periods(pattern, all, gap, clip, dates, firstAhead, lastAhead),
            at);
    return cohort instanceof Cohort.Matching(Pattern periods)
        ? new Matches(periods, false, null, size)
        : new Patients(cohort, size);
  }

  private static Cohort onLeftmost(Cohort cohort, UnaryOperator<Pattern> change, Token at) {
    return switch (cohort) {
      case Cohort.Matching(Pattern pattern) -> new Cohort.Matching(change.apply(pattern));
      case Cohort.Intersection(List<Cohort> included, List<Cohort> excluded) -> {
        List<Cohort> changed = new ArrayList<>(included);
        changed.set(0, onLeftmost(included.getFirst(), change, at));
        yield new Cohort.Intersection(List.copyOf(changed), excluded);
      }
      case Cohort.Union _ ->
          throw QueryTokens.error(
              at,
              "An OR that holds an AND with no window has no entries. Give that AND a window, such as AT ANY TIME.");
    };
  }

  /** The limits that are local dates, or else the others. A date alone is that whole day. */
  private Range clip(ClippedContext clipped, boolean ofDates) {
    long first = clipped.first == null ? -FOREVER : onClock(filters.time(clipped.first));
    long last = FOREVER;
    if (clipped.last != null) {
      long rest = Literals.isDateAlone(clipped.last) ? SECONDS_PER_DAY - 1 : 0;
      last = onClock(filters.time(clipped.last) + rest);
    }
    // A time is compared with a local date by its own clock.
    boolean hasDate = isLocalDate(clipped.first) || isLocalDate(clipped.last);
    long lead = hasDate ? filters.ahead(clipped.first) - filters.ahead(clipped.last) : 0;
    var _ = Literals.ordered(clipped.getStart(), first + lead, last);
    return new Range(
        isLocalDate(clipped.first) == ofDates ? first : -FOREVER,
        isLocalDate(clipped.last) == ofDates ? last : FOREVER);
  }

  private boolean isLocalDate(@Nullable Token limit) {
    return filters.scale() == TimeScale.LOCAL_DATES && limit != null && Literals.isDateAlone(limit);
  }

  private long onClock(long time) {
    return filters.byDay() ? Times.startOfDay(time) : time;
  }
}
