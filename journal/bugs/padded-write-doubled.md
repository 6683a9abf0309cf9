# A padded write of 0.2.0 was doubled, and could not be retracted

- **Found by** a model testing the operator's tools.
- **How it showed.** 0.2.0 stored a write with a no-break space at a field's edge. After the upgrade the same request stored a second event, and a retraction under the id as written got 200 and did nothing.
- **Cause.** Writes are now trimmed as files are, before the id is derived or looked up.
- **Fix.** A write whose text is not normal is also read as 0.2.0 and 0.1.0 read it (`FormerReadings`). The replica catches up and looks for those ids, in waiting parts too (`FormerSpellings`). The event keeps the stored id, and the stored text [is made normal too](padded-patient-split-at-upgrade.md). A part is known by its text as 0.2.0 read it, so its repeats are equal whenever they come.
- **Not taken.** Retracting the padded id beside each such write needs no look-up, but an old request that is sent again would bring back what had been corrected.
- **Cost.** A request with such text takes one more log entry, and a look-up for each such event; not measured. Other requests take neither.
- **Test.** `WritePathTest.textThatAnEarlierReleaseStoredUnnormalizedStillNamesItsEvent` and `aPaddedIdThatOnlyAWaitingPartHasIsKnownToo`.
