package org.halvern.match.plan;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.Timelines;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Patterns;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.halvern.model.query.TimeScale;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Unit} of one pattern. */
final class UnitPlanner {
  /** Commoner selectors than these would rule out few more patients, for a bitmap each. */
  private static final int MOST_TRACKED = 8;

  private static final Set<String> OF_EVERYONE =
      Set.of(
          "PERSON:birth",
          "PERSON:sex:female",
          "PERSON:sex:male",
          "PERSON:sex:other",
          AsWritten.PERIOD);

  private static final int MOST_ANCHORS = 3;

  private final ProgramBuilder ops;
  private final TimeScale scale;
  private final Lowering home;
  private final ToDoubleFunction<Selector> eventsPerPatient;
  private final Map<Integer, Double> densities = new HashMap<>();

  UnitPlanner(ProgramBuilder ops, TimeScale scale, ToDoubleFunction<Selector> eventsPerPatient) {
    this.ops = ops;
    this.scale = scale;
    this.home = new Lowering(ops, scale, (leaf, _, _) -> ops.home(leaf));
    this.eventsPerPatient = eventsPerPatient;
  }

  /** For who has each of some nested patterns. */
  Unit counted(List<Pattern> stages) {
    List<Chain> chains = stages.stream().map(Chain::of).toList();
    int timed = (int) chains.stream().takeWhile(chain -> presence(chain) != Unit.NONE).count();
    List<Chain> open = chains.subList(timed, chains.size());
    List<Integer> anchorSteps = open.isEmpty() ? List.of() : anchorSteps(open);
    List<Unit.Goal> goals = new ArrayList<>();
    for (Chain chain : chains.subList(0, timed)) {
      int selector = presence(chain);
      int rows = home.ends(new Pattern.Each(chain.step(0).selector()));
      goals.add(new Unit.Goal(rows, selector, true, List.of(selector)));
    }
    List<Reductions> reductions = new ArrayList<>();
    for (Chain chain : open) {
      reductions.add(new Reductions(ops, home, chain, anchorSteps, false));
      goals.add(
          goal(
              new Lowering(ops, scale, reductions.getLast()).members(chain.pattern()),
              chain.pattern()));
    }
    if (open.isEmpty()) {
      return unit(goals, List.of(), false, List.of(), Unit.NONE, Unit.NONE, reductions, null, 0);
    }
    Chain whole = open.getLast();
    Shortcuts shortcuts = new Shortcuts(ops, scale, home, anchorSteps);
    boolean alone = open.size() == 1;
    // One stage's thinned instants say nothing of where a later stage can match.
    Reductions leading =
        alone
            ? reductions.getFirst()
            : new Reductions(ops, home, open.getFirst(), anchorSteps, true);
    List<Unit.Anchor> anchors =
        alone
            ? anchors(shortcuts, whole, leading, true)
            : shortcuts.anchors(open.getFirst(), leading, false);
    int last = alone ? anchorSteps.indexOf(whole.size() - 1) : Unit.NONE;
    int closing =
        IntStream.range(0, anchors.size())
            .filter(a -> anchors.get(a).window() == last)
            .findFirst()
            .orElse(Unit.NONE);
    int cellShift = open.stream().mapToInt(Blur::cellShift).min().orElseThrow();
    return unit(
        goals,
        List.of(),
        false,
        anchors,
        closing,
        Unit.NONE,
        reductions,
        shortcuts.witness(whole, reductions.getLast()),
        cellShift);
  }

  /** For where each patient's earliest match starts, or for all of a pattern of periods. */
  Unit indexed(Pattern pattern, Planner.Output output, boolean listsPeriods) {
    Chain chain = Chain.of(pattern);
    boolean earliestOnly =
        chain.size() == 1
            && chain.step(0).guards().isEmpty()
            && chain.step(0).operand() instanceof Pattern.Each;
    if (earliestOnly) {
      Selector selector = chain.step(0).selector();
      chain = Chain.of(new Pattern.Edge(true, selector, selector));
    }
    List<Integer> anchorSteps = anchorSteps(List.of(chain));
    Reductions reductions = new Reductions(ops, home, chain, anchorSteps, true);
    int horizon =
        !listsPeriods && chain.step(0).operand() instanceof Pattern.Each
            ? reductions.wantEarliestOnly(goal(home.starts(chain.pattern()), pattern).monotone())
            : Unit.NONE;
    Lowering lowering = new Lowering(ops, scale, reductions);
    boolean dated = output != Planner.Output.INDEX && scale != TimeScale.BY_DAY;
    int starts =
        listsPeriods
            ? lowering.periods((Pattern.Periods) pattern, dated)
            : lowering.starts(chain.pattern(), dated);
    List<Integer> outputs = new ArrayList<>(List.of(starts));
    if (output == Planner.Output.BREAKDOWN) {
      outputs.addAll(person(lowering));
    }
    Unit.Goal goal = goal(starts, pattern);
    if (presence(chain) != Unit.NONE) {
      goal = new Unit.Goal(starts, presence(chain), true, goal.required());
    }
    List<Unit.Anchor> anchors =
        anchors(new Shortcuts(ops, scale, home, anchorSteps), chain, reductions, false);
    return unit(
        List.of(goal),
        outputs,
        listsPeriods,
        anchors,
        Unit.NONE,
        horizon,
        List.of(reductions),
        null,
        0);
  }

  /**
   * The least {@link Births rank} of a birth, the earliest exact one, and the events of each sex.
   */
  private List<Integer> person(Lowering lowering) {
    Timelines.Extent earliest = Timelines.Extent.EARLIEST;
    List<Leaf> leaves = new ArrayList<>();
    leaves.add(Leaf.instants(ops.selector(Guard.Age.BIRTH), Leaf.Clock.BIRTH_RANK, earliest));
    leaves.add(lowering.leaf(Births.EXACT, earliest));
    Planner.SEXES.forEach(
        sex -> leaves.add(lowering.leaf(new Selector.Code("PERSON:sex:" + sex), earliest)));
    return leaves.stream().map(lowering::read).toList();
  }

  private List<Unit.Anchor> anchors(
      Shortcuts shortcuts, Chain chain, Reductions reductions, boolean mayConfirm) {
    return Stream.concat(
            shortcuts.anchors(chain, reductions, mayConfirm).stream(),
            skeletons(chain).map(kept -> shortcuts.skeleton(chain, reductions, kept)))
        .toList();
  }

  /** Whoever has an instant of a selector has a first and a last one. */
  private int presence(Chain chain) {
    Chain.Step step = chain.step(0);
    boolean bare = chain.size() == 1 && step.isSimple() && step.guards().isEmpty();
    return bare && !(step.operand() instanceof Pattern.Edge edge && !edge.of().equals(edge.kept()))
        ? ops.selector(step.selector())
        : Unit.NONE;
  }

  private Unit.Goal goal(int rows, Pattern pattern) {
    BitSet required = Polarity.required(ops.view(), rows);
    if (Patterns.heads(pattern).noneMatch(head -> required.get(ops.selector(head)))) {
      // No one branch of an OR is required, but one of them is.
      List<Selector> heads = Patterns.heads(pattern).toList();
      required.set(ops.selector(heads.size() == 1 ? heads.getFirst() : new Selector.AnyOf(heads)));
    }
    boolean monotone = new Polarity(ops.view(), rows).undoing.isEmpty();
    return new Unit.Goal(rows, Unit.NONE, monotone, rarestFirst(required));
  }

  /** The rarest steps that every stage has, and then the last. */
  private List<Integer> anchorSteps(List<Chain> stages) {
    Chain chain = stages.getLast();
    if (stages.size() > 1) {
      boolean shared = stages.stream().allMatch(stage -> stage.step(0).isSimple());
      return shared ? List.of(0) : List.of();
    }
    Stream<Integer> last = Stream.of(chain.size() - 1).filter(step -> chain.step(step).isSimple());
    return Streams.concat(
            rarestSteps(chain).limit(MOST_ANCHORS), skeletons(chain).map(List::getLast), last)
        .distinct()
        .toList();
  }

  private Stream<Integer> rarestSteps(Chain chain) {
    return IntStream.range(0, chain.size())
        .filter(step -> chain.step(step).isSimple())
        .boxed()
        .sorted(Comparator.comparingDouble(step -> placesPerPatient(chain.step(step))));
  }

  /** The rarest quarter of the steps, and the rarest half. */
  private Stream<List<Integer>> skeletons(Chain chain) {
    return Stream.of(chain.size() / 4, chain.size() / 2)
        .filter(count -> count >= 2 && chain.isSimple())
        .map(count -> rarestSteps(chain).limit(count).sorted().toList());
  }

  private double placesPerPatient(Chain.Step step) {
    double events = density(ops.selector(step.selector()));
    return step.operand() instanceof Pattern.Edge ? Math.min(1, events) : events;
  }

  /** Who has a birth, a sex or a period would be a large set that rules out hardly anyone. */
  private boolean isOfEveryone(int selector) {
    return Selectors.has(
        ops.view().selectors().get(selector),
        part -> part instanceof Selector.Named code && OF_EVERYONE.contains(code.text()));
  }

  private double density(int selector) {
    return densities.computeIfAbsent(
        selector, _ -> eventsPerPatient.applyAsDouble(ops.view().selectors().get(selector)));
  }

  private List<Integer> rarestFirst(BitSet selectors) {
    return selectors.stream().boxed().sorted(Comparator.comparingDouble(this::density)).toList();
  }

  private Unit unit(
      List<Unit.Goal> goals,
      List<Integer> outputs,
      boolean everyRow,
      List<Unit.Anchor> anchors,
      int closing,
      int horizon,
      List<Reductions> reductions,
      Unit.@Nullable Witness witness,
      int cellShift) {
    BitSet helping = new BitSet();
    BitSet undoing = new BitSet();
    Stream.concat(
            goals.stream().map(goal -> new Polarity(ops.view(), goal.rows())),
            outputs.stream().map(rows -> Polarity.withEnds(ops.view(), rows)))
        .forEach(
            polarity -> {
              helping.or(polarity.helping);
              undoing.or(polarity.undoing);
            });
    BitSet all = (BitSet) helping.clone();
    all.or(undoing);
    List<Integer> tracked =
        Stream.of(
                goals.stream().map(Unit.Goal::presence).filter(selector -> selector != Unit.NONE),
                goals.stream()
                    .filter(goal -> goal.presence() == Unit.NONE)
                    .limit(1)
                    .flatMap(goal -> goal.required().stream()),
                goals.getLast().required().stream(),
                rarestFirst(all).stream().filter(selector -> !isOfEveryone(selector)))
            .flatMap(selectors -> selectors)
            .distinct()
            .limit(MOST_TRACKED)
            .toList();
    return new Unit(
        List.copyOf(goals),
        List.copyOf(outputs),
        everyRow,
        helping.stream().boxed().toList(),
        undoing.stream().boxed().toList(),
        tracked,
        anchors,
        closing,
        horizon,
        locality(goals, outputs, reductions),
        witness,
        cellShift);
  }

  private Unit.@Nullable Locality locality(
      List<Unit.Goal> goals, List<Integer> outputs, List<Reductions> reductions) {
    List<Integer> active = reductions.stream().flatMap(each -> each.active().stream()).toList();
    if (active.isEmpty()) {
      return null;
    }
    long reach = reductions.stream().mapToLong(Reductions::reach).max().orElseThrow();
    Program program = ops.view();
    List<Op.Select> selects =
        program.selectsUnder(
            Stream.concat(goals.stream().map(Unit.Goal::rows), outputs.stream()).toList());
    boolean lessens =
        selects.stream()
            .filter(select -> select.use() != Op.Select.AT_HOME)
            .map(select -> program.uses().get(select.use()))
            .anyMatch(use -> use.local() != use.filtered());
    // Visits are numbered afresh in each record, so two rounds' records cannot be put together.
    boolean hasVisits = selects.stream().anyMatch(select -> program.leafOf(select).visits());
    // Each stage of attrition has pieces of its own.
    boolean fits = selects.size() <= Unit.MOST_CHANNELS;
    return lessens && !hasVisits && fits ? new Unit.Locality(ops.union(active), reach) : null;
  }
}
