# A FHIR source's merge links filled a replica's heap

- **Found by** a model testing the loaders.
- **How it showed.** At 512 MB, reloading 150,000 merged pairs took about 3 minutes of full collections.
- **Cause.** Every load held each stored link as a whole event, and each of its own too. Only the latter were charged.
- **Fix.** It holds where each stored one lies (`NewestRows.Index`), and only the ids that it needs of its own. All are charged, with the order's merges, so a source with too many gets 413.
- **Measured** on a crowded machine at 512 MB: the reload takes 22 s, beside 18 s for the first load, and a delta of two Patients 7 s.
- **Cost.** A link is read again each time that it is needed.
- **Test.** `FullMemoryTest.soIsOneWhoseStoredMergesWouldNot`, for the charge.
