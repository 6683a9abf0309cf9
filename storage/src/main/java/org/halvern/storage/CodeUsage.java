package org.halvern.storage;

import java.util.SortedSet;

/**
 * A stored code, for searching. The counts are rough: they include superseded events, and count a
 * patient once for each unit and segment.
 */
public record CodeUsage(String code, SortedSet<String> units, long events, long patients) {}
