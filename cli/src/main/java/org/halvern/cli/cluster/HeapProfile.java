package org.halvern.cli.cluster;

import java.util.ArrayList;
import java.util.List;

/** The two sets of options for a node's heap and its collector. */
enum HeapProfile {
  /** For one of many nodes that share a machine's memory. It takes as little as it can. */
  SMALL,

  /** For short pauses: every round of a query waits for whichever node is collecting. */
  LARGE;

  private static final int LARGE_FROM_MIB = 768;
  private static final int FEWEST_REGIONS = 128;
  private static final int LARGEST_REGION_MIB = 32;

  static HeapProfile of(long heapMiB) {
    return heapMiB >= LARGE_FROM_MIB ? LARGE : SMALL;
  }

  /**
   * Of the threads of heavy queries. A collection waits for every thread, so on a crowded machine,
   * whose cores may never be idle, they must not starve.
   */
  int heavyNiceness() {
    return this == LARGE ? 19 : 5;
  }

  /**
   * @param setAside whether the configuration states the heap. A large one is then taken at the
   *     start, since a growing heap takes its fresh pages during pauses.
   */
  List<String> options(long heapMiB, boolean setAside) {
    List<String> options = new ArrayList<>(List.of("-Xmx" + heapMiB + "m"));
    options.addAll(
        this == LARGE && setAside
            ? List.of("-Xms" + heapMiB + "m", "-XX:+AlwaysPreTouch")
            : List.of("-Xms" + Math.min(heapMiB / 4, 256) + "m"));
    // Large regions keep a reply of some megabytes among the young objects.
    long regionMiB = Math.min(Long.highestOneBit(heapMiB / FEWEST_REGIONS), LARGEST_REGION_MIB);
    options.addAll(
        switch (this) {
          // What outgrows the old generation makes every collection a full one, and by default that
          // is only two thirds of the heap. Caches that a full heap has not just used must go too.
          case SMALL ->
              List.of(
                  "-XX:+UseSerialGC",
                  "-XX:MaxNewSize=" + heapMiB / 5 + "m",
                  "-XX:SoftRefLRUPolicyMSPerMB=50",
                  // By default a full collection leaves a twentieth of it as garbage.
                  "-XX:MarkSweepDeadRatio=0");
          case LARGE ->
              List.of(
                  "-XX:+UseG1GC",
                  "-XX:MaxGCPauseMillis=50",
                  "-XX:G1HeapRegionSize=" + regionMiB + "m");
        });
    return options;
  }
}
