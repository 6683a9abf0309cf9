package org.halvern.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.language.ParsedQuery;
import org.halvern.model.Event;
import org.halvern.model.Snapshot;
import org.halvern.model.Vocabulary;
import org.halvern.reference.Reference;
import org.halvern.synthetic.AnswerForm;
import org.jspecify.annotations.Nullable;

/** One answer, held against the reference patient by patient. Safe for many threads. */
final class Check {
  /** Past this many writes in flight for one patient, trying every subset would take too long. */
  private static final int MOST_OPEN_WRITES = 12;

  /** A tally needs every subset, where a verdict stops at the first that explains it. */
  private static final int MOST_OPEN_WRITES_TALLIED = 3;

  private final Outcome outcome;
  private final Sample sample;
  private final Expected expected;
  private final Reference candidacy;
  private final NamedCodes namedCodes;
  private final boolean membersAreComplete;
  private final Received.Cells cells;
  private final Map<Integer, Set<List<String>>> rows = new HashMap<>();
  private final TallyCheck tallies;
  private final AtomicReference<@Nullable String> fault = new AtomicReference<>();
  private final DoubleAdder candidates = new DoubleAdder();
  private final LongAdder undecided = new LongAdder();

  /**
   * @param replay the same query asked again on the same snapshot, for its rows
   * @param vocabulary the network's, if the query is a definition
   */
  Check(Outcome outcome, Received replay, Sample sample, Vocabulary vocabulary) {
    this.outcome = outcome;
    this.sample = sample;
    JsonNode definition = outcome.query().shape().definition();
    ParsedQuery parsed =
        definition == null
            ? ParsedQuery.parse(outcome.query().text())
                .onSnapshot(Snapshot.CURRENT_RULES, replay.answer().snapshotDate())
            : ParsedQuery.parse(new AtlasDefinition(definition).query(vocabulary))
                .expand(vocabulary);
    expected = new Expected(parsed);
    candidacy = new Reference(Candidates.of(parsed.query()));
    namedCodes = new NamedCodes(parsed.query());
    cells = replay.cells();
    tallies = new TallyCheck(outcome.figures(), expected.labels());
    Outcome again = Outcome.of(outcome.query(), 0, replay);
    membersAreComplete = again.isComplete();
    readRows(replay, again.count());
    if (!again.versions().equals(outcome.versions())) {
      fail("asked again, its snapshot has other versions");
    }
    if (again.count() > outcome.count() + outcome.undetermined()
        || outcome.count() > again.count() + again.undetermined()) {
      fail("it counted " + outcome.count() + ", and " + again.count() + " when asked again");
    }
    if (outcome.isComplete()) {
      checkSums(outcome.figures(), outcome.count());
      if (membersAreComplete
          && outcome.query().form().lists()
          && again.digest() != outcome.digest()) {
        fail("asked again, it has other rows");
      }
    }
  }

  private void readRows(Received replay, long count) {
    boolean mayRepeat = cells == Received.Cells.EXPORTED && expected.hasExits();
    Set<String> names = new HashSet<>();
    replay.forEachRow(
        row -> {
          int patient = sample.find(row.getFirst());
          if ((!names.add(row.getFirst()) && !mayRepeat)
              || (patient < 0
                  ? sample.isEveryone()
                  : !rows.computeIfAbsent(patient, _ -> new HashSet<>()).add(row))) {
            fail("a member is unknown or listed twice");
          }
        });
    if (names.size() != count) {
      fail("the answer counts " + count + " but lists " + names.size());
    }
  }

  private void checkSums(JsonNode figures, long count) {
    JsonNode attrition = figures.path("attrition");
    if (outcome.query().form() == AnswerForm.PAGE
        && (attrition.isEmpty() || !figures.has("breakdown"))) {
      fail("it lacks its attrition or its breakdown");
    }
    if (!attrition.isEmpty()
        && attrition.path(attrition.size() - 1).path("count").asLong() != count) {
      fail("its attrition does not end in its count");
    }
    for (JsonNode chart : figures.path("breakdown")) {
      if (chart.isArray()
          && chart.valueStream().mapToLong(cell -> cell.path("count").asLong()).sum() != count) {
        fail("its breakdown does not add up to its count");
      }
    }
  }

  /** The patient's rows must be right for some choice among the writes that were in flight. */
  void examine(
      int patient, Histories.History history, LongFunction<Delivery.Visibility> visibility) {
    BitSet held = new BitSet();
    BitSet either = new BitSet();
    for (int index = 0; index < history.writeCount(); index++) {
      Delivery.Visibility seen = visibility.apply(history.writeNumber(index));
      held.set(index, seen == Delivery.Visibility.HELD);
      either.set(index, seen == Delivery.Visibility.EITHER);
    }
    int[] open = either.stream().limit(MOST_OPEN_WRITES).toArray();
    List<Event> settled = history.timeline(held, namedCodes);
    Supplier<Stream<List<Event>>> timelines =
        () ->
            IntStream.range(0, 1 << open.length)
                .mapToObj(
                    subset -> {
                      for (int i = 0; i < open.length; i++) {
                        held.set(open[i], (subset >> i & 1) == 1);
                      }
                      return subset == 0 ? settled : history.timeline(held, namedCodes);
                    });
    double weight = sample.weight(patient);
    Set<List<String>> listed = rows.getOrDefault(patient, Set.of());
    if (!listed.isEmpty() || candidacy.isMember(settled)) {
      candidates.add(weight);
    }
    if (open.length > MOST_OPEN_WRITES_TALLIED) {
      tallies.addUnjudged(weight);
    } else if (!tallies.isEmpty()) {
      tallies.add(timelines.get().map(expected::tallies).toList(), weight);
    }
    if ((listed.isEmpty() && !membersAreComplete)
        || timelines
            .get()
            .anyMatch(each -> expected.rows(history.name(), each, cells).equals(listed))) {
      return;
    }
    if (either.cardinality() > open.length) {
      undecided.increment();
    } else {
      boolean isMember = !expected.rows(history.name(), settled, cells).isEmpty();
      String wrongly = listed.isEmpty() ? "out" : isMember ? "dated" : "in";
      fail("synthetic patient " + patient + " is wrongly " + wrongly);
    }
  }

  /** Once every patient has been examined. */
  void finish() {
    tallies.fault().ifPresent(this::fail);
  }

  Outcome outcome() {
    return outcome;
  }

  /** The first thing found wrong, if any. */
  @Nullable String fault() {
    return fault.get();
  }

  /** In the whole population, as estimated from the sample. */
  double candidates() {
    return candidates.sum();
  }

  /** Patients whose verdict could be neither confirmed nor refuted. */
  long undecided() {
    return undecided.sum();
  }

  private void fail(String what) {
    fault.compareAndSet(null, what);
  }
}
