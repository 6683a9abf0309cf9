package org.halvern.match.site;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.halvern.match.cells.CellForm;
import org.halvern.match.cells.CellWriter;
import org.halvern.match.cells.SectionPiece;
import org.halvern.match.eval.Rows;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.Sections;
import org.halvern.match.wire.Slice;
import org.halvern.model.Timelines;

/**
 * Answers a question with cells and masks. A task reads one stretch of the store for some
 * neighbouring ranges, and writes a piece of each one's section.
 */
final class CellAnswers implements Answers {
  /** A task keeps a block of each in the processor's cache. */
  private static final int MOST_RANGES_OF_A_TASK = 12;

  /** That takes about 10 ms, and fills a few blocks for each range. */
  private static final int TASK_EVENTS = 1 << 21;

  private static final int PATIENT_COSTS_EVENTS = 32;

  private record Task(AskedRanges asked, int stretch, int stretches) {}

  private final CellForm form;
  private final Selections selections;
  private final Sections questions;
  private final List<Timelines.Selection> read;
  private final double eventsPerPatient;
  private final List<Task> tasks = new ArrayList<>();

  /** By range and stretch. */
  private final SectionPiece[][] pieces;

  private final LongAdder instants = new LongAdder();
  private final LongAdder cells = new LongAdder();

  CellAnswers(CellForm form, Slice patients, Selections selections, Scope scope) {
    this.form = form;
    this.selections = selections;
    questions = new Sections(patients, scope.ranges);
    read = form.selectors.stream().map(each -> selections.of(each, form.chain.byDay())).toList();
    eventsPerPatient = selections.eventsPerPatient(form.selectors);
    pieces = new SectionPiece[scope.ranges][];
    int groups = Math.ceilDiv(scope.ranges, MOST_RANGES_OF_A_TASK);
    for (int group = 0; group < groups; group++) {
      int first = scope.ranges * group / groups;
      int end = scope.ranges * (group + 1) / groups;
      addTasks(new AskedRanges(questions, scope, first, end, form.hasWeeks));
    }
  }

  private void addTasks(AskedRanges asked) {
    checkArgument(!form.testsAges() || !asked.isAnyoneAlone(), "an age needs every birth");
    double events = asked.count() * (PATIENT_COSTS_EVENTS + eventsPerPatient);
    int stretches = (int) Math.min(asked.count(), Math.ceil(events / TASK_EVENTS));
    for (int range = 0; range < asked.ranges(); range++) {
      pieces[asked.firstRange + range] = new SectionPiece[stretches];
    }
    for (int stretch = 0; stretch < stretches; stretch++) {
      tasks.add(new Task(asked, stretch, stretches));
    }
  }

  @Override
  public int tasks() {
    return tasks.size();
  }

  @Override
  public void run(int number) {
    Task task = tasks.get(number);
    AskedRanges.Stretch asked = task.asked.stretch(task.stretch, task.stretches);
    WeekSpans weeks = new WeekSpans();
    try (BatchReader reader = new BatchReader(selections);
        CellWriter writer = new CellWriter(form, asked.ranges, asked.alone, task.asked.ranges())) {
      reader.forEachBatch(
          asked.ordinals,
          0,
          asked.ordinals.length,
          eventsPerPatient,
          (from, to) -> {
            reader.readTogether(read, form.shift, form.masksHeld(), writer.batch());
            Rows births = form.testsAges() ? reader.evaluator.rows(form.chain.birth()) : Rows.NONE;
            writer.add(
                from, to, form.hasWeeks ? read(asked.weeksAt, from, to, weeks) : null, births);
            if (reader.scratch.isBeyondShare()) {
              writer.dropBatch();
            }
          });
      for (int range = 0; range < task.asked.ranges(); range++) {
        pieces[task.asked.firstRange + range][task.stretch] = writer.finish(range);
      }
      instants.add(writer.instants());
      cells.add(writer.cells());
    }
  }

  private Rows read(int[] weeksAt, int from, int to, WeekSpans weeks) {
    weeks.clear();
    ByteSource in = new ByteSource();
    for (int at = from; at < to; at++) {
      in.open(questions.array(), weeksAt[at], questions.array().length);
      if (!weeks.read(at - from, in)) {
        weeks.addAllTime(at - from);
      }
    }
    return weeks.rows();
  }

  @Override
  public Slice answer() {
    return SectionPiece.sections(form, pieces);
  }

  @Override
  public long instants() {
    return instants.sum();
  }

  @Override
  public long cells() {
    return cells.sum();
  }
}
