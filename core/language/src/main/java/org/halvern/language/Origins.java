package org.halvern.language;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.Token;
import org.halvern.model.Refusal;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/** What the text said of a selector and its tree does not: its name, and where it stood. */
final class Origins {
  private final IdentityHashMap<Selector, String> names = new IdentityHashMap<>();
  private final IdentityHashMap<Selector, Refusal.Place> places = new IdentityHashMap<>();

  private final IdentityHashMap<Guard, String> guardNames = new IdentityHashMap<>();

  private final IdentityHashMap<Selector, Selector> firstCopies = new IdentityHashMap<>();

  /** The references that lead to the text being read, from the query's own inwards. */
  private final List<Token> references = new ArrayList<>();

  final OpenUnits openUnits;

  Origins(OpenUnits openUnits) {
    this.openUnits = openUnits;
  }

  /** The unit of the comparison that starts here, and names none. */
  Selector.Unit openUnit(Token at) {
    String saved = references.isEmpty() ? "" : Literals.text(references.getLast());
    return openUnits.at(new OpenUnits.Place(saved, at.getStartIndex()));
  }

  /** Reads a saved definition. Whatever stands in it is placed at the query's own reference. */
  <T> T inSaved(Token reference, Supplier<T> reading) {
    references.add(reference);
    try {
      return reading.get();
    } catch (Refusal refusal) {
      throw QueryTokens.error(
          reference, "In %s: %s".formatted(Literals.text(reference), refusal.getMessage()));
    } finally {
      references.removeLast();
    }
  }

  void call(Guard guard, String name) {
    guardNames.put(guard, name);
  }

  @Nullable String nameOf(Guard guard) {
    return guardNames.get(guard);
  }

  void name(Selector selector, String name) {
    names.putIfAbsent(
        selector,
        references.isEmpty() ? name : name + " in " + Literals.text(references.getLast()));
  }

  void nameSaved(Selector selector, Token reference) {
    names.put(selector, Literals.text(reference));
  }

  void place(Selector selector, Token at) {
    places.put(selector, QueryTokens.place(references.isEmpty() ? at : references.getFirst()));
  }

  /** Notes that one filter of the text was put on each of some branches. */
  void writtenOnce(List<Selector> copies) {
    if (copies.size() > 1) {
      copies.forEach(copy -> firstCopies.put(copy, copies.getFirst()));
    }
  }

  /**
   * For each filter among the parts, all of its copies, itself included.
   *
   * @param written gives the filter as written that a part came from
   */
  Function<Selector, List<Selector>> copiesAmong(
      List<Selector> parts, UnaryOperator<Selector> written) {
    IdentityHashMap<Selector, List<Selector>> byFirst = new IdentityHashMap<>();
    for (Selector part : parts) {
      Selector first = firstCopies.get(written.apply(part));
      if (first != null) {
        byFirst.computeIfAbsent(first, _ -> new ArrayList<>()).add(part);
      }
    }
    return part -> byFirst.getOrDefault(firstCopies.get(written.apply(part)), List.of(part));
  }

  @Nullable String nameOf(Selector selector) {
    return names.get(selector);
  }

  /** Refuses a comparison, an AT or an UNDER for something that only the stored data could show. */
  Refusal error(Selector selector, String message) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT, message, Objects.requireNonNull(places.get(selector)));
  }
}
