package org.halvern.site;

import java.time.Duration;
import org.halvern.model.HeapShare;
import org.halvern.storage.MemoryLimit;
import org.halvern.storage.StoreOptions;

/**
 * Sizes and times that tests lower to reach rare paths. No answer depends on them.
 *
 * @param writeMemoryBytes the heap that live writes may hold together
 * @param loadsAtOnce how many bulk loads one replica builds at a time; further ones wait
 * @param orphanAge how long a staged load may wait for its adoption, and a name for its load
 * @param scrubInterval how often the checksums of all segments are verified
 */
public record SiteSettings(
    StoreOptions store,
    MemoryLimit memory,
    long writeMemoryBytes,
    int loadsAtOnce,
    Duration orphanAge,
    Duration scrubInterval) {
  private static final int MAX_LOADS_AT_ONCE = 8;

  public static SiteSettings defaults() {
    Runtime runtime = Runtime.getRuntime();
    return new SiteSettings(
        StoreOptions.defaults(),
        MemoryLimit.ofThisMachine(),
        HeapShare.LIVE_WRITES.bytes(),
        Math.min(runtime.availableProcessors(), MAX_LOADS_AT_ONCE),
        Duration.ofMinutes(5),
        Duration.ofHours(1));
  }
}
