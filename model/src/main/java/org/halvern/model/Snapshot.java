package org.halvern.model;

import com.google.common.collect.ImmutableSortedMap;

/**
 * A consistent cut: a version for every site, by site name.
 *
 * @param sequence its place in the ledger's total order
 * @param vocabularyVersion 0 while no vocabulary has been loaded
 */
public record Snapshot(
    String id,
    long sequence,
    ImmutableSortedMap<String, SiteVersion> sites,
    long vocabularyVersion) {}
