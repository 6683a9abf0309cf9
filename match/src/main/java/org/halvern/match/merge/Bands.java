package org.halvern.match.merge;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sorts the network's patients into bands, by how far down the list of their largest site they
 * stand. A share is a range of bands, so it reads a stretch of each site's segments instead of a
 * little of them all. That holds at every site where the sites met their patients in a like order.
 *
 * <p>A gateway keeps one, and rebuilds it in the background when many patients have come. Any bands
 * give the right answer.
 */
public final class Bands {
  static final int COUNT = 256;
  private static final int STALE_WHEN_ONE_IN = 50;

  private final Executor background;
  private final AtomicBoolean rebuilding = new AtomicBoolean();
  private volatile Table table = new Table(new byte[0]);

  public Bands(Executor background) {
    this.background = background;
  }

  Table table(Network network) {
    long patients = network.directory().patientCount();
    boolean stale = (patients - table.bands.length) * STALE_WHEN_ONE_IN > patients;
    if (stale && rebuilding.compareAndSet(false, true)) {
      background.execute(
          () -> {
            try {
              table = build(network);
            } finally {
              rebuilding.set(false);
            }
          });
    }
    return table;
  }

  private static Table build(Network network) {
    byte[] bands = new byte[network.directory().patientCount()];
    for (String site : network.largestSitesFirst().reversed()) {
      int[] numbers = network.directory().networkNumbers(site);
      int count = network.patientCount(site);
      for (int local = 0; local < count; local++) {
        bands[numbers[local]] = (byte) ((long) local * COUNT / count);
      }
    }
    return new Table(bands);
  }

  /** One immutable state. */
  static final class Table {
    private final byte[] bands;

    private Table(byte[] bands) {
      this.bands = bands;
    }

    int of(int networkNumber) {
      return (networkNumber < bands.length ? bands[networkNumber] : networkNumber) & (COUNT - 1);
    }
  }
}
