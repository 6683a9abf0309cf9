package org.halvern.model.query;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A sex has no date, though its event must have one, so AS OF hides none that a selector names. To
 * {@code "*"} and TODAY it is an event like any other, or the unborn would count as patients.
 */
public final class NamedSexes {
  private static final String STEM = "PERSON:sex";
  private static final List<String> CODES =
      Stream.of(":female", ":male", ":other", ":unknown").map(STEM::concat).toList();

  private NamedSexes() {}

  /** The selector with no other codes than those, if it has any. */
  public static Optional<Selector> in(Selector selector) {
    return switch (selector) {
      case Selector.Prefix(String text) when !text.isEmpty() && STEM.startsWith(text) ->
          Optional.of(new Selector.Prefix(STEM));
      case Selector.Named named -> Optional.of(selector).filter(_ -> isSex(named.text()));
      case Selector.Codes codes -> anyOf(CODES.stream().filter(codes::has).map(Selector.Code::new));
      case Selector.Under _ -> Optional.empty();
      case Selector.AnyOf any -> anyOf(any.branches().stream().flatMap(each -> in(each).stream()));
      case Selector.Except(Selector accepted, Selector rejected) ->
          in(accepted).map(sexes -> new Selector.Except(sexes, rejected));
      case Selector.Filtered filtered -> in(filtered.of()).map(filtered::on);
    };
  }

  public static boolean isSex(String code) {
    return code.startsWith(STEM);
  }

  private static Optional<Selector> anyOf(Stream<Selector> branches) {
    return Optional.of(branches.toList()).filter(some -> !some.isEmpty()).map(Selectors::anyOf);
  }
}
