# Joining periods lost a local date

- **Found by** a model testing offsets and dates alone against a brute force of its own.
- **How it showed.** A stay from 31 December at 17:00-08:00, joined with one dated from 1 January, did not pass `CLIPPED TO "2020-12-31"`.
- **Cause.** The joined edge was that of one part, chosen by instant. The first instant need not have the first local date.
- **Fix.** The edge has the utmost instant, and takes another part's clock if that has a further date. See [the rules for edges](../comparing-edges.md).
- **What else was weighed.** Choosing the part by its local date would have moved the index off the first entry, which counts rely on.
- **Cost.** The date of an index can no longer be read from the entries alone. An `OR` of periods that is exported or broken down now works out their exits.
- **Test.** `LocalDatesTest.joiningLosesNoLocalDate`.
