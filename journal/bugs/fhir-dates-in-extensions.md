# Dates in FHIR's extensions were passed over

**Found by** a model that tried faults which users report of other systems.

**How it showed.** A cancer registry's diagnoses had only `condition-assertedDate`. They were dropped, or dated by their record, after the death.

**Cause.** The parser skipped every extension, since they may name people and must not be kept.

**Fix.** `Extensions` turns the few that matter into elements as a resource is parsed, and drops the rest. So the kept copy has them with no rule of its own. They were chosen from HL7's pack of extensions: all on the types that we read which are modifiers, or have a date, period, age, duration or boolean. Azure's `soft-deleted` mark is now a deletion too.

**What else was weighed.** Writing the asserted date over `recordedDate` is simpler, but release 0.1 derived ids from that element.

**Cost.** Extensions are parsed, which was not timed. Resources that 0.4.0 kept have lost theirs, so a load that leaves any of them in place stops, and asks once for a whole export. For a while it stopped only if the delta itself had such dates, and the test was loosened to match. That was wrong: a delta says nothing of what the earlier resources had. The test is strict again.

**Test.** Three examples in `fhir-rules.txt`, and `MisreadByLastReleaseTest`.
