package org.halvern.match.merge;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.halvern.match.wire.Bitmaps;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;

/**
 * The directory turned round: each network patient's sites and local numbers. With it, finding a
 * query's patients at the sites costs as much as there are of them, not as the whole directory.
 *
 * <p>A gateway keeps one. It covers each site's first so many patients, which never change, and is
 * rebuilt in the background when many have come since. The rest are looked up one by one.
 */
public final class Whereabouts {
  private static final int STALE_WHEN_ONE_IN = 50;

  private final Executor background;
  private final AtomicBoolean rebuilding = new AtomicBoolean();
  private volatile Index index = new Index(Map.of(), 0, new int[1], new int[0]);

  public Whereabouts(Executor background) {
    this.background = background;
  }

  Index index(Snapshot snapshot, Directory directory) {
    long pairs = snapshot.sites().values().stream().mapToLong(site -> site.patientCount()).sum();
    boolean stale = (pairs - index.places.length) * STALE_WHEN_ONE_IN > pairs;
    if (stale && rebuilding.compareAndSet(false, true)) {
      background.execute(
          () -> {
            try {
              index = build(snapshot, directory);
            } finally {
              rebuilding.set(false);
            }
          });
    }
    return index;
  }

  private static Index build(Snapshot snapshot, Directory directory) {
    Map<String, Stretch> stretches = new HashMap<>();
    int patients = directory.patientCount();
    int[] firstPlaces = new int[patients + 1];
    int words = 0;
    for (var site : snapshot.sites().entrySet()) {
      Stretch stretch = new Stretch(words, site.getValue().patientCount() / Long.SIZE);
      stretches.put(site.getKey(), stretch);
      words += stretch.words();
      int[] numbers = directory.networkNumbers(site.getKey());
      for (int local = 0; local < stretch.words() * Long.SIZE; local++) {
        firstPlaces[numbers[local]]++;
      }
    }
    for (int patient = 0; patient < patients; patient++) {
      firstPlaces[patient + 1] += firstPlaces[patient];
    }
    int[] places = new int[Math.multiplyExact(words, Long.SIZE)];
    stretches.forEach(
        (site, stretch) -> {
          int[] numbers = directory.networkNumbers(site);
          for (int local = 0; local < stretch.words() * Long.SIZE; local++) {
            places[--firstPlaces[numbers[local]]] = stretch.firstWord() * Long.SIZE + local;
          }
        });
    return new Index(stretches, patients, firstPlaces, places);
  }

  /** A site's words in a bitmap of places, in which the sites' local numbers lie end to end. */
  private record Stretch(int firstWord, int words) {}

  /** One immutable state. */
  static final class Index {
    private static final int BATCH_PLACES = 2048;
    private static final Stretch UNCOVERED = new Stretch(0, 0);

    private final Map<String, Stretch> stretches;
    private final int patients;
    private final int[] firstPlaces;
    private final int[] places;

    private Index(Map<String, Stretch> stretches, int patients, int[] firstPlaces, int[] places) {
      this.stretches = stretches;
      this.patients = patients;
      this.firstPlaces = firstPlaces;
      this.places = places;
    }

    /** The places of some patients, who are given as a bitmap of network numbers. */
    long[] placesOf(long[] wanted) {
      long[] found = Bitmaps.wordsFor(places.length);
      int[] batch = new int[BATCH_PLACES];
      int size = 0;
      for (int word = 0;
          word < Math.min(wanted.length, Math.ceilDiv(patients, Long.SIZE));
          word++) {
        long left = wanted[word];
        while (left != 0) {
          // Neighbouring patients' places are neighbours too, so each run of them is one range.
          int first = Long.numberOfTrailingZeros(left);
          int end = Long.numberOfTrailingZeros(left + (1L << first));
          left &= left + (1L << first);
          int from = firstPlaces[Math.min(patients, word * Long.SIZE + first)];
          int to = firstPlaces[Math.min(patients, word * Long.SIZE + end)];
          for (int place = from; place < to; place++) {
            if (size == batch.length) {
              size = setAll(found, batch, size);
            }
            batch[size++] = places[place];
          }
        }
      }
      setAll(found, batch, size);
      return found;
    }

    /** In a loop with no other branch, the cache misses overlap. Returns the batch's new size. */
    private static int setAll(long[] words, int[] batch, int size) {
      for (int i = 0; i < size; i++) {
        Bitmaps.set(words, batch[i]);
      }
      return 0;
    }

    /** Those patients' local numbers at a site, given what {@link #placesOf} found. */
    long[] localsOf(long[] wanted, long[] found, String site, Network network) {
      int count = network.patientCount(site);
      Stretch stretch = stretches.getOrDefault(site, UNCOVERED);
      int coveredWords = Math.min(stretch.words(), count / Long.SIZE);
      long[] locals = Bitmaps.wordsFor(count);
      System.arraycopy(found, stretch.firstWord(), locals, 0, coveredWords);
      int[] numbers = network.directory().networkNumbers(site);
      for (int local = coveredWords * Long.SIZE; local < count; local++) {
        if (Bitmaps.get(wanted, numbers[local])) {
          Bitmaps.set(locals, local);
        }
      }
      return locals;
    }
  }
}
