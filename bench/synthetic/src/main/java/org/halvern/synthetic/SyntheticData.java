package org.halvern.synthetic;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.halvern.formats.EventSink;
import org.halvern.model.Event;

/** Patients, numbered from 0, whose events can be made again. Safe for many threads. */
public interface SyntheticData {
  int patients();

  /** The patient's pseudonym. */
  String name(int patient);

  /** The patients with 200,000 events or rows each. */
  int[] chronicPatients();

  /** How many patients to ask {@link #fragmentsOf} for at once. */
  int patientsPerBatch();

  /** Gives each of these patients' events by site, before any live write. */
  IntFunction<Map<String, List<Event>>> fragmentsOf(int[] patients);

  /**
   * Writes one site's events for the patients from {@code from} up to but not {@code to}, and
   * returns how many.
   */
  long write(String site, int from, int to, EventSink sink) throws IOException;

  /** Says which sites know each patient, and how many events or rows each has. */
  Population outlines();

  /** The live writes of a run that knew of so many patients. */
  WriteStream writes(int patients, int eventsPerWrite);
}
