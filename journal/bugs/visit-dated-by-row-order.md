# A visit with only an end was dated by the order of its rows

**Found by** a model testing 0.6.0, with a fuzzer that compares deltas with one load.

**How it showed.** A delta with a result from after the visit moved the visit's start to its end.

**Cause.** Of the rows of the visit's first date, the first that was read was compared with the end.

**Fix.** The earliest counts, and a date alone comes first. A table's event may so get another id, and is tied to the one that 0.6.0 gave.

**Cost.** A later load settles a patient with such a visit twice.

**Test.** "A visit with only an end…" in `fhir-rules.txt`.
