package org.halvern.language;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.CodeSet;
import org.halvern.model.SortedTexts;
import org.halvern.model.Vocabulary;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/**
 * The concept sets of a query AS WRITTEN: whole codes with OR, EXCEPT and UNDER. Each is worked out
 * once however often it is used, and stays one object all the way to the stores.
 */
final class WrittenSets {
  private record Asked(Selector.Under under, Rules rules) {}

  private final @Nullable Vocabulary vocabulary;
  private final Rules rules;
  private final IdentityHashMap<Selector, Boolean> areSets = new IdentityHashMap<>();
  private final IdentityHashMap<Selector, CodeSet> known = new IdentityHashMap<>();
  private final Map<Selector.Under, CodeSet> expansions = new HashMap<>();

  /** Without a vocabulary, an UNDER stands for its own code. */
  WrittenSets(@Nullable Vocabulary vocabulary, Rules rules) {
    this.vocabulary = vocabulary;
    this.rules = rules;
  }

  boolean isSet(Selector selector) {
    if (!(selector instanceof Selector.AnyOf || selector instanceof Selector.Except)) {
      return isItem(selector);
    }
    Boolean isSet = areSets.get(selector);
    if (isSet == null) {
      isSet = Selectors.childrenOf(selector).stream().allMatch(this::isSet);
      areSets.put(selector, isSet);
    }
    return isSet;
  }

  static boolean isItem(Selector selector) {
    return selector instanceof Selector.Code || selector instanceof Selector.Under;
  }

  CodeSet codesOf(Selector set) {
    CodeSet codes = known.get(set);
    if (codes == null) {
      codes = build(set);
      known.put(set, codes);
    }
    return codes;
  }

  private CodeSet build(Selector set) {
    var typed = new CodeSet.Builder();
    List<CodeSet> parts = new ArrayList<>();
    gather(set, typed, parts);
    parts.add(typed.build());
    return CodeSet.union(parts);
  }

  private void gather(Selector set, CodeSet.Builder typed, List<CodeSet> parts) {
    switch (set) {
      case Selector.Code(String text) ->
          Expansions.spellings(text, vocabulary, rules).forEach(typed::add);
      case Selector.Under under -> parts.add(expansions.computeIfAbsent(under, this::expansionOf));
      case Selector.AnyOf any -> any.branches().forEach(each -> gather(each, typed, parts));
      case Selector.Except except ->
          parts.add(build(except.accepted()).without(build(except.rejected())));
      default -> throw new IllegalArgumentException("no set of codes");
    }
  }

  private CodeSet expansionOf(Selector.Under under) {
    Vocabulary by = vocabulary;
    return by == null
        ? CodeSet.of(List.of(under.code()))
        : by.remembered(new Asked(under, rules), () -> expand(under, by));
  }

  private CodeSet expand(Selector.Under under, Vocabulary by) {
    List<CodeSet> parts = new ArrayList<>();
    List<String> toRespell = new ArrayList<>();
    if (under.reach() == Selector.Under.Reach.BELOW && rules.qualifierOf(under.code()).isEmpty()) {
      for (String top : rules.spellings(Expansions.concept(under, by, rules)).toList()) {
        parts.add(by.descendantsWithSynonyms(top));
        toRespell.add(top);
        addUnusual(parts.getLast().texts(), toRespell);
      }
    } else {
      Expansions.of(under, by, rules).forEach(toRespell::add);
    }
    var respelt = new CodeSet.Builder();
    toRespell.forEach(code -> Expansions.spellings(code, by, rules).forEach(respelt::add));
    parts.add(respelt.build());
    return CodeSet.union(parts);
  }

  /** Adds the codes that may be stored under further spellings. */
  private void addUnusual(SortedTexts codes, List<String> unusual) {
    for (int at = 0; at < codes.size(); at++) {
      byte[] utf8 = codes.utf8(at);
      String code = new String(utf8, UTF_8);
      if (code.trim().length() != utf8.length || !rules.qualifierOf(code).isEmpty()) {
        unusual.add(code);
      }
    }
  }
}
