package org.halvern.language;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.CodeSet;
import org.halvern.model.Vocabulary;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns selectors as written into selectors to run: an OR inside an OR is spliced in, repeated
 * codes are dropped and, given a vocabulary, UNDER becomes its codes. The same instance in gives
 * the same instance out, so a named list is flattened once.
 */
final class Flattener {
  private static final List<String> UNQUALIFIED = List.of("");

  private final @Nullable Vocabulary vocabulary;
  private final boolean asWritten;
  private final Rules rules;
  private final Map<List<String>, IdentityHashMap<Selector, Selector>> flattened = new HashMap<>();
  private final IdentityHashMap<Selector, Selector> roots = new IdentityHashMap<>();
  private final IdentityHashMap<Selector, Selector> writtenFilters = new IdentityHashMap<>();
  private final Map<Selector.Under, List<String>> expansions = new HashMap<>();
  private final Map<String, Selector.Code> codes = new HashMap<>();
  private final IdentityHashMap<Selector, Set<String>> qualifiersSeen = new IdentityHashMap<>();
  private final List<Selector> ofTables = new ArrayList<>();
  private final List<Selector> filters = new ArrayList<>();
  private final WrittenTags tags;
  private final WrittenSets sets;
  private final RowsById rowsById;

  /** A huge query is not searched to its end. */
  private long valuesNoted;

  Flattener(@Nullable Vocabulary vocabulary, boolean asWritten, Rules rules) {
    this.rules = rules;
    this.vocabulary = vocabulary;
    this.asWritten = asWritten;
    this.sets = new WrittenSets(vocabulary, rules);
    this.rowsById = new RowsById(sets);
    this.tags = new WrittenTags(asWritten);
  }

  /** The selector of a step or a guard. */
  Selector flatten(Selector written) {
    if (written instanceof Selector.Today) {
      return written;
    }
    tags.startSelector();
    Selector flat = flatten(written, UNQUALIFIED);
    return asWritten ? roots.computeIfAbsent(flat, Selector.Written::new) : flat;
  }

  /** The comparison as written that {@code flat} came from. */
  Selector written(Selector flat) {
    return writtenFilters.getOrDefault(flat, flat);
  }

  /** Those that {@link #written} knows, in the order in which they were made. */
  List<Selector> filters() {
    return filters;
  }

  /** All that a code, a prefix or an UNDER has stood for. Empty if it was only a tag's value. */
  Optional<Selector> readingsOf(Selector part) {
    return Optional.ofNullable(qualifiersSeen.get(part))
        .map(qualifiers -> flatten(part, List.copyOf(qualifiers)));
  }

  /** The codes that were asked for AS WRITTEN in one table. */
  List<Selector> askedOfTables() {
    return ofTables;
  }

  RowsById rowsById() {
    return rowsById;
  }

  WrittenTags tags() {
    return tags;
  }

  /**
   * @param qualifiers each code stands for itself after each of these
   */
  private Selector flatten(Selector written, List<String> qualifiers) {
    IdentityHashMap<Selector, Selector> known =
        flattened.computeIfAbsent(qualifiers, _ -> new IdentityHashMap<>());
    Selector flat = known.get(written);
    if (flat == null) {
      flat = rebuild(written, qualifiers);
      known.put(written, flat);
      if (flat instanceof Selector.Filtered filtered) {
        noteTags(written, filtered.of());
      }
    }
    return flat;
  }

  private Selector rebuild(Selector written, List<String> qualifiers) {
    return switch (written) {
      case Selector.Codes _ -> written;
      case Selector.Code _, Selector.Under _, Selector.AnyOf _, Selector.Except _
          when isSetOfCodes(written) ->
          packed(written, qualifiers);
      case Selector.Except except ->
          new Selector.Except(
              flatten(except.accepted(), qualifiers), flatten(except.rejected(), qualifiers));
      case Selector.Named _, Selector.Under _, Selector.AnyOf _ -> {
        List<Selector> branches = new ArrayList<>();
        splice(written, qualifiers, branches, new HashSet<>());
        yield branches.size() == 1
            ? branches.getFirst()
            : new Selector.AnyOf(List.copyOf(branches));
      }
      case Selector.TagIn(Selector of, String key, Selector set, boolean negated) -> {
        if (asWritten) {
          rowsById.note((Selector.TagIn) written);
        }
        Set<String> values = valuesOf(set);
        Optional<String> ofCode = asWritten ? AsWritten.codeTagOf(key) : Optional.empty();
        if (ofCode.isPresent()) {
          yield new Selector.Measured(
              flatten(of, qualifiers), new Measure.TagOrElse(key, ofCode.get(), values, negated));
        }
        yield negated
            ? new Selector.Measured(flatten(of, qualifiers), new Measure.TagNotIn(key, values))
            : new Selector.Tagged(flatten(of, qualifiers), key, values);
      }
      case Selector.Tagged tagged when asWritten && tagged.key().equals(AsWritten.TABLE) -> {
        Selector rows =
            flatten(tagged.of(), AsWritten.qualifiersOf(tagged.values().iterator().next()));
        if (!(rows instanceof Selector.Prefix) && AsWritten.TABLES.containsAll(tagged.values())) {
          // CDM 6.0 has its deaths in the table of persons.
          ofTables.add(
              tagged.values().contains("death")
                  ? new Selector.Measured(
                      rows, new Measure.TagNotIn(AsWritten.TABLE, Set.of(CriterionRows.PERSONS)))
                  : rows);
        }
        yield tagged.on(rows);
      }
      case Selector.Tagged(Selector of, String key, Set<String> values) ->
          new Selector.Tagged(
              flatten(of, qualifiers),
              key,
              values.stream().flatMap(rules::spellings).collect(toUnmodifiableSet()));
      case Selector.Filtered filtered -> {
        Selector flat = filtered.on(flatten(filtered.of(), qualifiers));
        writtenFilters.put(flat, filtered);
        filters.add(flat);
        yield flat;
      }
    };
  }

  private void noteTags(Selector written, Selector of) {
    switch (written) {
      case Selector.Tagged(Selector _, String key, Set<String> values) ->
          values.forEach(
              value ->
                  tags.addValue(
                      of, key, value, rules.spellings(value).collect(toUnmodifiableSet())));
      case Selector.TagIn in when !(asWritten && AsWritten.isOfACell(in.key())) ->
          noteValues(in.codes(), in.key(), of);
      case Selector.Measured measured -> tags.addNumber(of, measured.measure());
      default -> {}
    }
  }

  private void noteValues(Selector set, String key, Selector of) {
    if (++valuesNoted > 2L * Limits.CODES) {
      return;
    }
    switch (set) {
      case Selector.AnyOf any -> any.branches().forEach(each -> noteValues(each, key, of));
      case Selector.Except except -> noteValues(except.accepted(), key, of);
      case Selector.Code(String text) -> tags.addValue(of, key, text, valuesOf(set));
      // A code with descendants is no slip of the hand.
      case Selector.Under under
          when valuesOf(new Selector.Code(under.code())).containsAll(valuesOf(under)) ->
          noteValues(new Selector.Code(under.code()), key, of);
      default -> {}
    }
  }

  /** As written, a row is not removed for its other codes, so the difference can be taken here. */
  private boolean isSetOfCodes(Selector written) {
    return asWritten && sets.isSet(written);
  }

  private Set<String> valuesOf(Selector set) {
    return asWritten ? sets.codesOf(set) : Set.copyOf(textsOf(set));
  }

  private Selector packed(Selector set, List<String> qualifiers) {
    note(set, qualifiers);
    if (vocabulary == null && Selectors.has(set, Selector.Under.class::isInstance)) {
      return ungrouped(set);
    }
    CodeSet texts = sets.codesOf(set);
    return texts.size() == 1 && qualifiers.size() == 1
        ? codes.computeIfAbsent(qualifiers.getFirst() + texts.iterator().next(), Selector.Code::new)
        : new Selector.Codes(texts, qualifiers);
  }

  /** The form without a vocabulary fixes a blurred count's noise, which parentheses must not. */
  private static Selector ungrouped(Selector set) {
    return switch (set) {
      case Selector.AnyOf _ ->
          new Selector.AnyOf(alternatives(set).map(Flattener::ungrouped).toList());
      case Selector.Except(Selector accepted, Selector rejected) ->
          new Selector.Except(ungrouped(accepted), ungrouped(rejected));
      default -> set;
    };
  }

  private static Stream<Selector> alternatives(Selector selector) {
    return selector instanceof Selector.AnyOf any
        ? any.branches().stream().flatMap(Flattener::alternatives)
        : Stream.of(selector);
  }

  /** Codes are remembered as text: unlike records, strings stay fast when their hashes collide. */
  private void splice(
      Selector written, List<String> qualifiers, List<Selector> branches, Set<String> seen) {
    switch (written) {
      case Selector.AnyOf any when isSetOfCodes(any) -> branches.add(flatten(any, qualifiers));
      case Selector.AnyOf any -> {
        List<Selector> items = new ArrayList<>();
        for (Selector each : vocabulary == null ? alternatives(any).toList() : any.branches()) {
          if (asWritten && WrittenSets.isItem(each)) {
            items.add(each);
          } else {
            splice(each, qualifiers, branches, seen);
          }
        }
        if (!items.isEmpty()) {
          branches.add(packed(new Selector.AnyOf(items), qualifiers));
        }
      }
      case Selector.Prefix(String text) -> {
        note(written, qualifiers);
        for (String qualifier : text.isEmpty() ? UNQUALIFIED : qualifiers) {
          rules
              .spellingsOfPrefix(qualifier + text)
              .forEach(
                  prefix ->
                      branches.add(prefix.equals(text) ? written : new Selector.Prefix(prefix)));
        }
      }
      case Selector.Under _ when vocabulary == null -> {
        note(written, qualifiers);
        branches.add(written);
      }
      case Selector.Code _, Selector.Under _ -> {
        note(written, qualifiers);
        SharedCodes shared =
            vocabulary == null || vocabulary.laterUsers().isEmpty()
                ? null
                : new SharedCodes(vocabulary);
        for (String text : textsOf(written)) {
          if ((shared == null || standsWhole(text, written, shared)) && seen.add(text)) {
            branches.add(codes.computeIfAbsent(text, Selector.Code::new));
          }
        }
        if (shared != null) {
          branches.addAll(shared.selectors());
        }
      }
      case Selector.Filtered _, Selector.Except _, Selector.Codes _ ->
          branches.add(flatten(written, qualifiers));
    }
  }

  private boolean standsWhole(String text, Selector written, SharedCodes shared) {
    String qualifier = rules.qualifierOf(text);
    boolean isTyped =
        written.equals(new Selector.Code(text)) || written.equals(new Selector.Under(text));
    return shared.add(qualifier, text.substring(qualifier.length()), isTyped);
  }

  private void note(Selector written, List<String> qualifiers) {
    switch (written) {
      case Selector.AnyOf _, Selector.Except _ ->
          Selectors.childrenOf(written).forEach(each -> note(each, qualifiers));
      default -> qualifiersSeen.computeIfAbsent(written, _ -> new TreeSet<>()).addAll(qualifiers);
    }
  }

  /** Of a selector with no prefix and no filter. */
  private Collection<String> textsOf(Selector set) {
    return switch (set) {
      case Selector.Code(String text) -> spellings(text).toList();
      case Selector.Under under ->
          vocabulary == null
              ? List.of(under.code())
              : expansions.computeIfAbsent(
                  under,
                  _ -> Expansions.of(under, vocabulary, rules).flatMap(this::spellings).toList());
      case Selector.AnyOf any ->
          any.branches().stream().flatMap(each -> textsOf(each).stream()).toList();
      case Selector.Except except -> {
        Set<String> left = new LinkedHashSet<>(textsOf(except.accepted()));
        textsOf(except.rejected()).forEach(left::remove);
        yield left;
      }
      case Selector.Prefix _, Selector.Codes _, Selector.Filtered _ ->
          throw new IllegalArgumentException("no set of codes");
    };
  }

  private Stream<String> spellings(String code) {
    return Expansions.spellings(code, vocabulary, rules);
  }
}
