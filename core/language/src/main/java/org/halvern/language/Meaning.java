package org.halvern.language;

import org.antlr.v4.runtime.Token;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/** What a phrase denotes. Each kind can serve as the kinds after it, but not as those before. */
sealed interface Meaning {
  Size size();

  Meaning withSize(Size size);

  /** A selector. */
  record Events(Selector selector, Size size, Filters filters) implements Meaning {
    @Override
    public Events withSize(Size size) {
      return new Events(selector, size, filters);
    }

    Events with(Selector other, Size otherSize) {
      return new Events(other, otherSize, filters);
    }

    /** Whether it may take a vague birth, which yields to a more exact one. */
    private boolean takesBirths(Selector part) {
      boolean inAnySpelling = filters.rules().findsBirthsInAnySpelling();
      return switch (part) {
        case Selector.Code code -> code.equals(Guard.Age.BIRTH);
        case Selector.Codes codes -> codes.has(Guard.Age.BIRTH_CODE);
        case Selector.EndOf _ -> false;
        case Selector.Filtered filtered -> takesBirths(filtered.of());

        case Selector.Prefix(String text) -> inAnySpelling && Guard.Age.BIRTH_CODE.startsWith(text);
        case Selector.Under under -> inAnySpelling && under.code().equals(Guard.Age.BIRTH_CODE);
        case Selector.AnyOf any ->
            inAnySpelling && any.branches().stream().anyMatch(this::takesBirths);
        case Selector.Except except ->
            inAnySpelling && takesBirths(except.accepted()) && !takesEveryBirth(except.rejected());
      };
    }

    private static boolean takesEveryBirth(Selector part) {
      return switch (part) {
        case Selector.Prefix(String text) -> Guard.Age.BIRTH_CODE.startsWith(text);
        case Selector.AnyOf any -> any.branches().stream().anyMatch(Events::takesEveryBirth);
        default -> part.equals(Guard.Age.BIRTH);
      };
    }

    Pattern pattern() {
      return !filters.asWritten() && takesBirths(selector)
          ? new Pattern.Births(selector)
          : new Pattern.Each(selector);
    }
  }

  /**
   * A pattern.
   *
   * @param looksBack a bare BEFORE IT on a first step, which still needs a step before the pattern
   */
  record Matches(Pattern pattern, boolean hasThen, @Nullable Token looksBack, Size size)
      implements Meaning {
    @Override
    public Matches withSize(Size size) {
      return new Matches(pattern, hasThen, looksBack, size);
    }
  }

  /** A cohort that holds a cohort-level AND, and so has no instants. */
  record Patients(Cohort cohort, Size size) implements Meaning {
    @Override
    public Patients withSize(Size size) {
      return new Patients(cohort, size);
    }
  }

  /** Refuses, at {@code at}, a cohort where instants are needed. */
  default Matches asMatches(Token at) {
    return switch (this) {
      case Events events -> new Matches(events.pattern(), false, null, events.size());
      case Matches matches -> matches;
      case Patients _ ->
          throw QueryTokens.error(
              at,
              "This holds an AND with no window, which joins patients and has no time, so it cannot be a step or take a guard. Give that AND a window, as in a AND b EVER BEFORE IT, or move it outside: (a THEN c) AND b.");
    };
  }

  default Cohort asCohort() {
    return switch (this) {
      case Events events -> new Cohort.Matching(events.pattern());
      case Matches matches -> {
        if (matches.looksBack() != null) {
          throw QueryTokens.error(
              matches.looksBack(),
              "BEFORE IT alone means since the step before, and there is no step before this one. Write EVER BEFORE IT, or a range such as WITHIN 30 DAYS BEFORE IT.");
        }
        yield new Cohort.Matching(matches.pattern());
      }
      case Patients patients -> patients.cohort();
    };
  }
}
