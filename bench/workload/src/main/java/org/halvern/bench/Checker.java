package org.halvern.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.client.Answer;
import org.halvern.client.HalvernClient;
import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;
import org.halvern.synthetic.AnswerForm;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.Workload;

/**
 * Checks a run's answers once it is over. Each chosen query is asked again on the snapshot that it
 * named, for its rows. Those, and the timed answer's tallies, are compared with brute force on
 * regenerated histories.
 */
final class Checker {
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(60);
  private static final int REPLAYS_AT_ONCE = 3;
  private static final int LEAST_OF_A_FORM = 3;

  /** The run has failed by then, and each further try could take the whole timeout. */
  private static final int MOST_FAILED_REPLAYS = 2;

  /**
   * @param unrepeatable why some chosen answers could not be asked for again
   */
  record Result(List<Check> checks, int patients, List<String> unrepeatable) {
    static final Result NONE = new Result(List.of(), 0, List.of());

    List<Check> wrong() {
      return checks.stream().filter(check -> check.fault() != null).toList();
    }

    long undecided() {
      return checks.stream().mapToLong(Check::undecided).sum();
    }

    boolean passed() {
      return wrong().isEmpty() && undecided() == 0 && unrepeatable.isEmpty();
    }
  }

  private final Manifest manifest;
  private final SyntheticData data;
  private final Map<Long, Delivery> deliveries;
  private final Set<Long> unsettled;
  private final Sample sample;

  Checker(Manifest manifest, SyntheticData data, Map<Long, Delivery> deliveries, Sample sample) {
    this.manifest = manifest;
    this.data = data;
    this.deliveries = deliveries;
    this.unsettled = manifest.unsettled().boxed().collect(toUnmodifiableSet());
    this.sample = sample;
  }

  /**
   * Some timed answers of each shape, evenly spaced; for a shape with none, an untimed one. And
   * some of each form.
   */
  static List<Outcome> choose(
      List<Outcome> timed, List<Outcome> untimed, Benchmark.Checking checking) {
    Map<Shape, List<Outcome>> byShape = answeredByShape(timed);
    answeredByShape(untimed)
        .forEach((shape, all) -> byShape.putIfAbsent(shape, List.of(all.getLast())));
    Set<Outcome> chosen = new LinkedHashSet<>();
    byShape.values().forEach(all -> chosen.addAll(spaced(all, checking.perShape())));
    for (AnswerForm form : AnswerForm.values()) {
      Predicate<Outcome> ofForm = outcome -> outcome.query().form() == form;
      int lacking = LEAST_OF_A_FORM - (int) chosen.stream().filter(ofForm).count();
      chosen.addAll(
          spaced(byShape.values().stream().flatMap(List::stream).filter(ofForm).toList(), lacking));
    }
    // AnswerForm by form, so that a limit on the answers takes from each alike.
    return spaced(
        chosen.stream().sorted(Comparator.comparing(o -> o.query().form())).toList(),
        checking.mostAnswers());
  }

  private static List<Outcome> spaced(List<Outcome> all, int most) {
    int count = Math.clamp(most, 0, all.size());
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> all.get((int) ((long) i * all.size() / count) - 1))
        .toList();
  }

  Result check(
      HalvernClient client,
      Vocabulary vocabulary,
      Asking asking,
      List<Outcome> chosen,
      Stages stages) {
    List<String> unrepeatable = new CopyOnWriteArrayList<>();
    List<Check> checks;
    try (Stages.Stage stage = stages.begin("Fetching members", chosen.size())) {
      checks =
          chosen.stream()
              .takeWhile(_ -> unrepeatable.size() < MOST_FAILED_REPLAYS)
              .gather(
                  Gatherers.mapConcurrent(
                      REPLAYS_AT_ONCE,
                      outcome -> {
                        try (Received replay = replay(client, asking, outcome)) {
                          return Stream.of(new Check(outcome, replay, sample, vocabulary));
                        } catch (Refusal refusal) {
                          unrepeatable.add(
                              outcome.query().shape().name() + ": " + refusal.getMessage());
                          return Stream.<Check>empty();
                        } finally {
                          stage.add(1);
                        }
                      }))
              .flatMap(check -> check)
              .toList();
    }
    examine(checks, stages);
    return new Result(checks, sample.patients().length, unrepeatable);
  }

  void examine(List<Check> checks, Stages stages) {
    Histories histories = new Histories(manifest, data, sample::contains);
    int[] patients = sample.patients();
    try (Stages.Stage stage = stages.begin("Checking", patients.length)) {
      histories.forEach(
          patients,
          (history, patient) -> {
            // In parallel, or one core would work on a chronic patient long after the rest.
            checks.parallelStream()
                .forEach(
                    check ->
                        check.examine(
                            patient, history, number -> visibility(number, check.outcome())));
            stage.add(1);
          });
    }
    checks.forEach(Check::finish);
  }

  /** Only a request for the members gets those that an incomplete answer is certain of. */
  private static Received replay(HalvernClient client, Asking asking, Outcome outcome) {
    var patiently = new Asking(asking.extras(), REPLAY_TIMEOUT);
    Workload.Item query = outcome.query();
    if (outcome.isComplete() && query.form().lists()) {
      Received reply = patiently.ask(client, query, query.form(), outcome.snapshotId());
      if (reply.answer() instanceof Answer.Complete) {
        return reply;
      }
      reply.close();
    }
    return patiently.ask(client, query, AnswerForm.MEMBERS, outcome.snapshotId());
  }

  private Delivery.Visibility visibility(long number, Outcome query) {
    Delivery delivery = deliveries.get(number);
    if (delivery != null) {
      return delivery.visibilityTo(query);
    }
    return unsettled.contains(number) ? Delivery.Visibility.EITHER : Delivery.Visibility.HELD;
  }

  private static Map<Shape, List<Outcome>> answeredByShape(List<Outcome> outcomes) {
    return outcomes.stream()
        .filter(outcome -> outcome.status() != Outcome.Status.REFUSED)
        .collect(groupingBy(o -> o.query().shape(), LinkedHashMap::new, Collectors.toList()));
  }
}
