package org.halvern.site.totals;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.Comparators;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Comparator;
import org.halvern.match.plan.Births;
import org.halvern.model.Keys;
import org.halvern.model.Timelines;
import org.halvern.model.Times;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Selector;
import org.halvern.node.summaries.SiteBirths;
import org.halvern.node.summaries.Trends;
import org.halvern.storage.StoreView;

/** Counts a site's placeholder births, and samples the others so that sites can be compared. */
final class BirthListing {
  private static final long AFTER_PLACEHOLDERS =
      LocalDate.of(1900, 1, 2).toEpochDay() * Times.SECONDS_PER_DAY;
  private static final Selector PLACEHOLDERS =
      new Selector.Dated(Guard.Age.BIRTH, -Times.FOREVER, AFTER_PLACEHOLDERS, true);
  private static final Selector FULL_DATES =
      new Selector.Dated(Births.among(Guard.Age.BIRTH, 0), AFTER_PLACEHOLDERS, Times.FOREVER, true);

  /** Every site takes the patients with the lowest hashes, so that the samples overlap. */
  private static final int SAMPLE = 4096;

  private static final HashFunction HASH = Hashing.murmur3_128();

  private record Sampled(int patient, long hash) {}

  private BirthListing() {}

  static SiteBirths of(StoreView view) {
    SiteBirths.Builder births =
        SiteBirths.newBuilder()
            .setPlaceholders(holders(view, view.select(PLACEHOLDERS)).cardinality());
    Timelines.Selection dates = view.selectDates(FULL_DATES);
    var keys = new LongArrayList();
    for (Sampled one :
        holders(view, dates).stream()
            .mapToObj(patient -> new Sampled(patient, hashOf(view.patients().nameOf(patient))))
            .collect(Comparators.least(SAMPLE, Comparator.comparingLong(Sampled::hash)))) {
      keys.clear();
      var batch = new Timelines.Batch(new int[] {one.patient}, new int[] {0});
      dates.read(batch, Timelines.Extent.EARLIEST, Integer.MAX_VALUE, keys);
      long date =
          HASH.newHasher().putLong(one.hash).putLong(Keys.time(keys.get(0))).hash().asLong();
      births.addSample(one.hash << Trends.BIRTH_BITS | date >>> (Long.SIZE - Trends.BIRTH_BITS));
    }
    return births.build();
  }

  private static long hashOf(String name) {
    return HASH.hashUnencodedChars(name).asLong() >>> (Long.SIZE - Trends.PATIENT_BITS);
  }

  private static BitSet holders(StoreView view, Timelines.Selection selection) {
    int patients = view.patients().nextNumber();
    long[] bits = new long[Math.ceilDiv(patients, Long.SIZE)];
    if (patients > 0) {
      selection.markPatients(0, patients, bits);
    }
    return BitSet.valueOf(bits);
  }
}
