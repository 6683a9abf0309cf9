package org.halvern.synthetic.omop;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.halvern.model.Event;
import org.halvern.synthetic.LiveWrites;
import org.halvern.synthetic.Patient;
import org.halvern.synthetic.Seeds;
import org.halvern.synthetic.Write;
import org.halvern.synthetic.WriteStream;

/**
 * Live writes of OMOP rows, with the tags that a load gives them. A write is the first rows of a
 * new visit. A correction moves some loaded rows by up to 60 days, or retracts them.
 */
final class OmopWrites implements WriteStream {
  /** The importer is costly to start, so writes are made in blocks, before they are due. */
  private static final int WRITES_PER_BLOCK = 512;

  private static final int BLOCKS_AHEAD = 3;

  private record TableRow(OmopTable table, List<Object> cells) {}

  /**
   * All of a write that is decided before its rows are imported.
   *
   * @param loaded the rows that it corrects, as the files have them; none if it is no correction
   */
  private record Plan(
      Patient patient,
      int site,
      long visit,
      List<TableRow> rows,
      List<TableRow> loaded,
      boolean retracts) {}

  private final OmopRows maker;
  private final LiveWrites subjects;
  private final int rowsPerWrite;
  private final long seed;
  private final LoadingCache<Long, CompletableFuture<LongFunction<Write>>> blocks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(4 * BLOCKS_AHEAD)
          .build(CacheLoader.from(this::startBlock));

  OmopWrites(OmopRows maker, int eventsPerWrite) {
    this.maker = maker;
    subjects = new LiveWrites(maker.outlines(), eventsPerWrite);
    rowsPerWrite = (int) Math.round(eventsPerWrite / OmopRecipe.EVENTS_PER_ROW);
    seed = Seeds.derive(maker.outlines().seed(), 6);
  }

  @Override
  public int subject(long number) {
    return subjects.subject(number);
  }

  @Override
  public Write write(long number) {
    long block = number / WRITES_PER_BLOCK;
    var own = blocks.getUnchecked(block);
    for (int ahead = 1; ahead <= BLOCKS_AHEAD; ahead++) {
      var _ = blocks.getUnchecked(block + ahead);
    }
    return own.join().apply(number);
  }

  /**
   * Each is imported as a person of its own, so that none bears on another. An id follows from its
   * row's content, so the rows to be corrected are also imported as they were loaded.
   */
  @Override
  public LongFunction<Write> writesOf(Collection<Long> numbers) {
    Map<Long, Plan> plans = Maps.toMap(numbers, this::plan);
    var written = new ImportedRows(maker);
    var loaded = new ImportedRows(maker);
    Set<Long> correctedVisits = new HashSet<>();
    plans.forEach(
        (number, plan) -> {
          for (TableRow row : plan.rows) {
            row.cells.set(row.table.columns().indexOf("person_id"), number + 1);
            written.add(row.table, row.cells.toArray());
          }
          if (correctedVisits.add(plan.visit)) {
            plan.loaded.forEach(row -> loaded.add(row.table, row.cells.toArray()));
          }
        });
    var byNumber = Multimaps.index(inOrder(written), event -> Long.parseLong(event.patient()) - 1);
    var byVisit = Multimaps.index(inOrder(loaded), event -> Long.valueOf(event.details().visit()));
    return number -> {
      Plan plan = requireNonNull(plans.get(number));
      return finish(number, plan, byNumber.get(number), byVisit.get(plan.visit));
    };
  }

  /** By code, which pairs a correction's events with the loaded ones. */
  private static List<Event> inOrder(ImportedRows rows) {
    return rows.events().stream()
        .sorted(Comparator.comparing(Event::code).thenComparing(Event::id))
        .toList();
  }

  private CompletableFuture<LongFunction<Write>> startBlock(long block) {
    long first = block * WRITES_PER_BLOCK;
    return CompletableFuture.supplyAsync(
        () -> writesOf(LongStream.range(first, first + WRITES_PER_BLOCK).boxed().toList()));
  }

  private Plan plan(long number) {
    Patient patient = maker.outlines().patient(subject(number));
    SplittableRandom random = Seeds.random(seed, number);
    int slot = random.nextInt(patient.sites.length);
    int site = patient.sites[slot];
    if (LiveWrites.isCorrection(number)) {
      long id = OmopRows.visitId(patient, slot, random.nextInt(OmopRows.visitCount(patient, slot)));
      // The visit's own row stays, since a load may have joined it with others into a stay.
      List<TableRow> loaded = rowsOf(patient, site, id, 0, 1);
      if (!loaded.isEmpty()) {
        List<TableRow> moved = rowsOf(patient, site, id, random.nextInt(1, 61), 1);
        return new Plan(patient, site, id, moved, loaded, random.nextInt(4) == 0);
      }
    }
    long id = OmopRows.liveVisitId(number);
    return new Plan(patient, site, id, rowsOf(patient, site, id, 0, 0), List.of(), false);
  }

  private List<TableRow> rowsOf(Patient patient, int site, long visit, int daysLater, int skipped) {
    List<TableRow> rows = new ArrayList<>();
    new Visit(maker.vocabulary(), patient, site, visit, daysLater)
        .write(
            (table, cells) -> rows.add(new TableRow(table, Arrays.asList(cells))),
            new Eras(OmopTable.CONDITION_ERA),
            new Eras(OmopTable.DRUG_ERA));
    return rows.stream().skip(skipped).limit(rowsPerWrite).toList();
  }

  private Write finish(long number, Plan plan, List<Event> written, List<Event> loaded) {
    String name = Long.toString(Visit.personId(plan.patient));
    long revision = LiveWrites.revisionOf(number);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < written.size(); i++) {
      Event e = written.get(i);
      if (loaded.isEmpty()) {
        events.add(e.withPatient(name));
      } else {
        String id = loaded.get(i).id();
        events.add(
            plan.retracts
                ? Event.retraction(id, revision)
                : new Event(
                    id,
                    revision,
                    false,
                    name,
                    e.code(),
                    e.time(),
                    e.value(),
                    e.unit(),
                    e.details()));
      }
    }
    return new Write("w-" + number, Map.of(maker.outlines().sites().get(plan.site), events));
  }
}
