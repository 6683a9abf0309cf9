package org.halvern.storage;

/**
 * The size of a store.
 *
 * @param rows stored revisions, superseded ones and retractions included
 * @param queryBytes the part of {@code diskBytes} that queries read
 * @param compacting whether background compaction has work left
 */
public record StoreStats(
    int segments, long rows, long tailRows, long diskBytes, long queryBytes, boolean compacting) {}
