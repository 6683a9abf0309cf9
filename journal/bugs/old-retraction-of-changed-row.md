# A row that 0.2.0 retracted came back once it had changed

**Mended, but for naming the row.**

- **Found by** a model testing the operator's tools, by reading; another showed each.
- **How it showed.** Only a source's first `--replace` stopped. A load with no option, one with `--instead-of`, and a `--replace` after that of another table saved the renumbered row with exit code 0. And an unchanged extract did stop, at another source's retraction, so that its `--yes` lifted every other guard.
- **Cause.** The stop went by the mode, and by one flag for the whole source. A row whose id this release changes counted as new.
- **Fix.** Any load with new rows stops, under a new name too. The flag is kept for each table. A row is new only if the site has it under no id.
- **Still open.** The stop cannot say which new row may be the retracted one, so `--yes` brings it back unseen. The same holds for 0.1.0's retractions under `--instead-of legacy`. Those releases kept nothing but the id, a hash of the row's key and content, and compaction drops the retracted row once its snapshots expire. Testing a new row against it would take the old key, which is stored nowhere. Loading the last extract first tells the site what the rows were.
- **Cost.** Until its tables are replaced, a source of 0.2.0 stops at new rows while the site has such a retraction that no load has met. Each row then takes a further look-up.
- **Test.** The last five of `RetractedByLastReleaseTest`. `theStopNamesTheRowThatMayBringTheEventBack` is marked as a known bug.
