package org.halvern.synthetic.omop;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.formats.EventSink;
import org.halvern.model.Event;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.WriteStream;

/** The patients of an {@link OmopFolder}, as a network holds them once its sites are loaded. */
public final class OmopPopulation implements SyntheticData {
  /** Their events take about 100 MB. */
  private static final int PATIENTS_PER_BATCH = 250;

  /** The importer reads each batch's concepts anew, and keeps its rows in temporary files. */
  private static final int ROWS_PER_IMPORT = 400_000;

  private final OmopRows rows;
  private final Population outlines;

  public OmopPopulation(OmopRecipe recipe, Library library) {
    rows = new OmopRows(recipe, library);
    outlines = rows.outlines();
  }

  @Override
  public int patients() {
    return outlines.patients();
  }

  @Override
  public String name(int patient) {
    return Long.toString(Visit.personId(outlines.patient(patient)));
  }

  @Override
  public int[] chronicPatients() {
    return outlines.chronicPatients();
  }

  @Override
  public int patientsPerBatch() {
    return PATIENTS_PER_BATCH;
  }

  @Override
  public IntFunction<Map<String, List<Event>>> fragmentsOf(int[] patients) {
    List<List<Event>> bySite =
        IntStream.range(0, outlines.sites().size())
            .parallel()
            .mapToObj(
                site -> {
                  var imported = new ImportedRows(rows);
                  IntStream.of(patients).forEach(patient -> rows.write(site, patient, imported));
                  return imported.events();
                })
            .toList();
    Map<String, Map<String, List<Event>>> byName = new HashMap<>();
    for (int site = 0; site < bySite.size(); site++) {
      for (Event event : bySite.get(site)) {
        byName
            .computeIfAbsent(event.patient(), _ -> new HashMap<>())
            .computeIfAbsent(outlines.sites().get(site), _ -> new ArrayList<>())
            .add(event);
      }
    }
    return patient -> byName.getOrDefault(name(patient), Map.of());
  }

  @Override
  public long write(String site, int from, int to, EventSink sink) throws IOException {
    int siteIndex = outlines.sites().indexOf(site);
    var count = new LongAdder();
    for (int patient = from; patient < to; ) {
      var imported = new ImportedRows(rows);
      while (patient < to && imported.rows() < ROWS_PER_IMPORT) {
        rows.write(siteIndex, patient++, imported);
      }
      imported.writeTo(
          event -> {
            count.increment();
            sink.write(event.with(event.details().withSource(ImportedRows.SOURCE)));
          });
    }
    return count.sum();
  }

  @Override
  public Population outlines() {
    return outlines;
  }

  @Override
  public WriteStream writes(int patients, int eventsPerWrite) {
    var known = new Population(outlines.seed(), outlines.sites(), patients);
    return new OmopWrites(new OmopRows(known, rows.vocabulary()), eventsPerWrite);
  }
}
