# A corrected stay never ended

- **Found by** a model following other testers' leads.
- **How it showed.** The start of a FHIR stay under way was corrected. Its discharge was later saved, but the span stayed open for good.
- **Cause.** The new version was left out whole, also the fields that the correction had not changed.
- **Fix.** Those fields follow the source. For a correction of 0.4.0 the site reads the corrected row, if no compaction has dropped it, and otherwise stops once at a span that is still open. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** Five digests for each correction. A correction that follows gets its next revision, so the hospital's own next one gets 409.
- **Test.** `CorrectionsHoldTest.aCorrectedStayEnds`.
