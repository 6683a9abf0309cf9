package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import org.halvern.formats.source.Original;
import org.halvern.model.Refusal;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/** The list of a load that replaces only some patients. For one thread at a time. */
final class ReplacedPatients {
  /** Those whom the site knows. */
  private final RoaringBitmap numbers = new RoaringBitmap();

  /** Hashes of the digests by which an {@link Original} names a patient, even an erased one. */
  private final LongHashSet listed = new LongHashSet();

  private final LongHashSet withEvents = new LongHashSet();

  void noteListed(String patient, int number) {
    listed.add(Held.keyOf(Original.digestOf(patient)));
    if (number != PatientTable.ABSENT) {
      numbers.add(number);
    }
  }

  void noteEventOf(String patient) {
    withEvents.add(Held.keyOf(Original.digestOf(patient)));
  }

  void add(ReplacedPatients more) {
    numbers.or(more.numbers);
    listed.addAll(more.listed);
    withEvents.addAll(more.withEvents);
  }

  /** An unlisted patient's stored events would stay beside the load's. */
  void requireAllListed() {
    for (var patient : withEvents) {
      if (!listed.contains(patient.value)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, "the load has events of a patient whom it does not list");
      }
    }
  }

  RoaringBitmap numbers() {
    return numbers;
  }

  boolean hasPatientOf(Original row) {
    return listed.contains(Held.keyOf(row.patient()));
  }

  long heapBytes() {
    return Held.inTables(listed, withEvents);
  }
}
