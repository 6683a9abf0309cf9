package org.halvern.language;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.halvern.language.Analyzer.Analysis;
import org.halvern.model.Vocabulary;
import org.halvern.model.query.MixedUnits;
import org.halvern.model.query.Query;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/** A query's text, checked: its tree, and all that an answer says about the query. Immutable. */
public final class ParsedQuery {
  private final Analysis analysis;
  private final Flattener flattener;
  private final List<Stage> stages;
  private final Map<String, List<Selector.Named>> writtenCodes = new LinkedHashMap<>();
  private final boolean usesVocabulary;

  /**
   * @throws org.halvern.model.Refusal with a line and column, if the text is no query
   */
  public static ParsedQuery parse(String text) {
    return new ParsedQuery(Analyzer.analyze(text), null);
  }

  private ParsedQuery(Analysis analysis, @Nullable Vocabulary vocabulary) {
    Flattener flattener = new Flattener(analysis.origins(), vocabulary);
    if (vocabulary != null) {
      long total = 0;
      for (Selector selector : Selectors.of(analysis.cohort())) {
        total = flattener.addVocabularyCodes(selector, total);
      }
    }
    boolean hasUnder = false;
    for (Selector part : Selectors.partsOf(analysis.cohort())) {
      switch (part) {
        case Selector.Code code -> writtenCodes.put(code.text(), List.of(code));
        case Selector.Prefix prefix ->
            writtenCodes.putIfAbsent(prefix.text() + "*", List.of(prefix));
        case Selector.Under under -> {
          hasUnder = true;
          // Where the code is also written plainly, that narrower entry is the one to report on.
          writtenCodes.putIfAbsent(under.code(), flattener.codes(under));
        }
        default -> {}
      }
    }
    this.analysis = analysis;
    this.flattener = flattener;
    this.usesVocabulary = hasUnder;
    this.stages =
        analysis.stages().stream()
            .map(s -> new Stage(s.label(), Selectors.rewrite(s.cohort(), flattener::flatten)))
            .toList();
  }

  /** It holds {@link Selector.Under} until {@link #expand} has been called. */
  public Query query() {
    return new Query(stages.getLast().cohort(), analysis.byDay());
  }

  /** The query in plain words, with every boundary and what happens on a tie. */
  public String reading() {
    return Reading.of(analysis);
  }

  /** The query's shape, for a picture of it. */
  public Outline outline() {
    return new Outliner(analysis.origins(), new TimeWords(analysis.byDay())).of(analysis.cohort());
  }

  /** The rows of the attrition table. The last is the query itself; all share its selectors. */
  public List<Stage> stages() {
    return stages;
  }

  /** Whether the text has an UNDER, so that {@link #expand} is needed before it can run. */
  public boolean usesVocabulary() {
    return usesVocabulary;
  }

  /** The same query with each UNDER replaced by its code and that code's descendants. */
  public ParsedQuery expand(Vocabulary vocabulary) {
    return usesVocabulary ? new ParsedQuery(analysis, vocabulary) : this;
  }

  /**
   * Each code and prefix as written, without quotes, and what it stands for. It is unmatched when
   * no site has an event for any of those.
   */
  public Map<String, List<Selector.Named>> writtenCodes() {
    return Collections.unmodifiableMap(writtenCodes);
  }

  /** The codes and prefixes whose stored units {@link #checkUnits} needs. */
  public Set<Selector.Named> comparedCodes() {
    return new MixedUnits(query()).comparedCodes();
  }

  /** Refuses, at its place, a comparison with no unit on a code that is stored in several. */
  public void checkUnits(Map<String, ? extends Set<String>> unitsByCode) {
    new MixedUnits(query())
        .find(unitsByCode)
        .ifPresent(
            violation -> {
              throw analysis
                  .origins()
                  .error(flattener.written(violation.comparison()), violation.message());
            });
  }
}
