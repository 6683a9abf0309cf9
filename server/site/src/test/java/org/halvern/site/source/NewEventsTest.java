package org.halvern.site.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.formats.dataset.Spool;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.StoreOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewEventsTest {
  private static final StoreOptions OPTIONS = new StoreOptions(10, 20_000, 1 << 20, false);

  /** Some patients are longer than a batch. */
  private static final List<Event> EVENTS =
      IntStream.range(0, 130_000)
          .mapToObj(
              row ->
                  new Event(
                      "e" + row,
                      1,
                      false,
                      row % 10_000 < 3000 ? "long" + row / 10_000 : "p" + row / 100,
                      "C",
                      row,
                      1,
                      ""))
          .toList();

  @TempDir Path folder;

  @Test
  void lanesKeepEveryEventOnceAndEachPatientInOnePiece() throws IOException {
    List<Event> inMemory = new ArrayList<>();
    List<Predicate<Event>> collectors =
        new ArrayList<>(List.of(_ -> false, inMemory::add, _ -> false, _ -> false));
    List<List<Event>> pieces = piecesOf(collectors::removeFirst, 4);
    assertThat(collectors).isEmpty();
    assertThat(pieces).hasSizeLessThan(7).allMatch(piece -> piece.size() <= 23_000);
    pieces.add(inMemory);
    assertThat(HashMultiset.create(Iterables.concat(pieces)))
        .isEqualTo(HashMultiset.create(EVENTS));
    assertThat(pieces.stream().flatMap(piece -> piece.stream().map(Event::patient).distinct()))
        .doesNotHaveDuplicates();
  }

  @Test
  void oneLaneKeepsTheOrder() throws IOException {
    assertThat(piecesOf(() -> _ -> false, 1).stream().flatMap(List::stream).toList())
        .isEqualTo(EVENTS);
  }

  @Test
  void aLanesRefusalOfTheLastEventReachesTheCaller() {
    Predicate<Event> strict =
        event -> {
          if (event.equals(EVENTS.getLast())) {
            throw new Refusal(Refusal.Kind.BAD_INPUT, "bad");
          }
          return true;
        };
    assertThatThrownBy(() -> piecesOf(() -> strict, 3)).hasMessage("bad");
  }

  private List<List<Event>> piecesOf(Supplier<Predicate<Event>> collectors, int lanes)
      throws IOException {
    List<List<Event>> pieces = new ArrayList<>();
    try (var added = new NewEvents(folder, OPTIONS, collectors, lanes)) {
      for (Event event : EVENTS) {
        added.write(event);
      }
      added.finish();
      for (List<Spool> piece : added.pieces()) {
        pieces.add(new ArrayList<>());
        for (Spool part : piece) {
          part.read().transferTo(pieces.getLast()::add);
        }
      }
    }
    return pieces;
  }
}
