package org.halvern.formats.kept;

/** A row of the load that is running, and where that read it. */
public record StagedRow(int file, long line, KeptRow row) {}
