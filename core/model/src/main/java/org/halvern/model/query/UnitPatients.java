package org.halvern.model.query;

/** How many patients have a value of one code in one unit. */
public record UnitPatients(String code, String unit, int patients) {}
