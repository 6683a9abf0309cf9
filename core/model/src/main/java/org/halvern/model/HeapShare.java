package org.halvern.model;

/**
 * The most that each use may take of a node's heap. No other class of a node asks how large that
 * is. A replica's shares come to more than its heap, so whatever is large must also fit {@link
 * #REPLICA_ACCOUNT}.
 */
public enum HeapShare {
  WHOLE(1, 1),

  // Of any node.
  /** The bodies of requests whose tokens have yet to be checked. */
  UNCHECKED_BODIES(1, 16),
  /** One patient's instants of one selector. The batches of all threads may take twice that. */
  INSTANTS(1, 16),
  /** As it is sent. Its codes take over twenty times that, once a store has resolved them. */
  ONE_PLAN(1, 64),

  // Of a gateway.
  GATEWAY_QUERIES(1, 2),
  /** The directory has this to itself, and takes any more from the queries. */
  OWN_DIRECTORY(1, 4),
  DIRECTORY_COPIES(3, 5),
  NETWORK_TOTALS(1, 8),
  REMEMBERED_CONCEPTS(1, 32),

  // Of a replica.
  /**
   * Patients, notes, tails being flushed, entries being applied, writes, loads and queries. Merges
   * and caches get what those leave. The rest is for batches, totals, kills and the collector.
   */
  REPLICA_ACCOUNT(2, 3),
  /** Patients, notes and tails, with a write that overdraws that account since it is alone. */
  WITH_A_LONE_WRITE(5, 6),

  /** An erasure and a restart each hold most of that a second time. */
  PATIENTS(1, 3),
  /** Beside that, so that a full site of even the shortest names can be erased and loaded again. */
  ERASED_PATIENTS(1, 8),
  NOTES(1, 6),
  REPLICA_QUERIES(1, 4),
  LIVE_WRITES(1, 4),
  FULL_TAILS(1, 8),

  /** Full tails, while the disk takes none. */
  UNWRITABLE_TAILS(1, 3),
  /** A merge always gets enough to make segments of a fair size. */
  LEAST_FOR_A_MERGE(1, 32),
  KILLS(1, 12),
  READ_CACHE(1, 6),
  SITE_TOTALS(1, 8),
  /** The series and details of a segment that a flush, a merge or a load is building. */
  SEGMENT_DICTIONARIES(1, 10),
  /** The pseudonyms in one of a load's chunks. */
  CHUNK_NAMES(1, 16),
  /** Larger chunks are written one at a time. */
  PLAIN_CHUNK(1, 24),
  /** Loads whose distinct tags take more take turns. */
  PLAIN_LOAD(1, 32);

  private final int parts;
  private final int whole;

  HeapShare(int parts, int whole) {
    this.parts = parts;
    this.whole = whole;
  }

  public long bytes() {
    return of(Runtime.getRuntime().maxMemory());
  }

  public long of(long heapBytes) {
    return heapBytes / whole * parts;
  }
}
