package org.halvern.storage;

/**
 * What {@link EventStore#respell} did.
 *
 * @param rows how many were stored anew
 * @param someWait whether a part that still waits has such text too
 */
@Decided
public record Restated(long rows, boolean someWait) {}
