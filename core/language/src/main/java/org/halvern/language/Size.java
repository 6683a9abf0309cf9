package org.halvern.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.halvern.language.Limits.grouped;

import org.antlr.v4.runtime.Token;

/**
 * How large a phrase would be with its names expanded, worked out without expanding them.
 *
 * @param steps with the guards, along the longest way through its ORs and lists of guards
 */
record Size(
    int steps,
    int allSteps,
    int branches,
    int codes,
    int filters,
    int stackedFilters,
    int nesting,
    long codeBytes) {
  static final Size NOTHING = new Size(0, 0, 0, 0, 0);
  static final Size STEP = new Size(1, 0, 0, 0, 0);

  /** A window, a place or an offset. Each costs about as much as a filter. */
  static final Size PLACE = new Size(0, 0, 1, 0, 0);

  Size(int steps, int codes, int filters, int stackedFilters, int nesting) {
    this(steps, steps, 0, codes, filters, stackedFilters, nesting, 0);
  }

  static Size ofCode(String text) {
    return new Size(1, 1, 0, 1, 0, 0, 0, text.getBytes(UTF_8).length);
  }

  Size plus(Size other) {
    return joined(other, steps + other.steps, 0);
  }

  /** For a list of guards. */
  Size beside(Size other) {
    return joined(other, Math.max(steps, other.steps), 0);
  }

  Size or(Size branch) {
    return joined(branch, Math.max(steps, branch.steps), steps > 0 && branch.steps > 0 ? 1 : 0);
  }

  private Size joined(Size other, int longest, int newBranches) {
    return new Size(
        longest,
        allSteps + other.allSteps,
        branches + other.branches + newBranches,
        codes + other.codes,
        filters + other.filters,
        Math.max(stackedFilters, other.stackedFilters),
        Math.max(nesting, other.nesting),
        codeBytes + other.codeBytes);
  }

  /** For what is part of a step or a guard, and no step of its own. */
  Size lessOneStep() {
    return new Size(
        steps - 1, allSteps - 1, branches, codes, filters, stackedFilters, nesting, codeBytes);
  }

  Size nested() {
    return new Size(
        steps, allSteps, branches, codes, filters, stackedFilters, nesting + 1, codeBytes);
  }

  Size filtered() {
    return new Size(
        steps, allSteps, branches, codes, filters + 1, stackedFilters + 1, nesting, codeBytes);
  }

  /** The size of a selector made of these parts: it is one step, however many they are. */
  Size asSelector(Token at) {
    if (codes > Limits.CODES_PER_SELECTOR) {
      throw past(
          at,
          Limits.CODES_PER_SELECTOR,
          "codes in one selector",
          "Use a prefix such as \"ICD10CM:E11*\", or UNDER.");
    }
    return new Size(1, 1, 0, codes, filters, stackedFilters, nesting, codeBytes).checked(at);
  }

  /** Called after each addition, so no count can overflow. */
  Size checked(Token at) {
    if (steps > Limits.STEPS_AND_GUARDS) {
      throw past(at, Limits.STEPS_AND_GUARDS, "steps and guards", "Split it into several queries.");
    }
    if (allSteps > Limits.ALL_STEPS_AND_GUARDS) {
      throw past(
          at,
          Limits.ALL_STEPS_AND_GUARDS,
          "steps and guards in all its ORs and lists",
          "Split it into several queries.");
    }
    if (branches > Limits.BRANCHES) {
      throw past(at, Limits.BRANCHES, "ORs of patterns", "Put shared guards outside the OR.");
    }
    if (codes > Limits.CODES) {
      throw past(at, Limits.CODES, "codes", "Use prefixes such as \"ICD10CM:E11*\".");
    }
    if (codeBytes > Limits.CODE_BYTES) {
      throw past(at, Limits.CODE_BYTES, "bytes of codes", "Use shorter prefixes, or fewer codes.");
    }
    if (filters > Limits.FILTERS) {
      throw past(at, Limits.FILTERS, "comparisons", "Compare a whole list at once: (a OR b) > 5.");
    }
    if (stackedFilters > Limits.STACKED_FILTERS) {
      throw past(
          at, Limits.STACKED_FILTERS, "comparisons on one event", "Keep only the tightest bounds.");
    }
    if (nesting > Limits.NESTING) {
      throw tooDeep(at);
    }
    return this;
  }

  static RuntimeException tooDeep(Token at) {
    return past(
        at, Limits.NESTING, "levels of nesting", "Write lists and sequences flat: a OR b OR c.");
  }

  private static RuntimeException past(Token at, int limit, String what, String advice) {
    return QueryTokens.error(
        at,
        "The query has more than %s %s once names are expanded, which is the limit. %s"
            .formatted(grouped(limit), what, advice));
  }
}
