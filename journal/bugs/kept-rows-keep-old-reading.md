# A delta would have left other patients as release 0.4 read them

**Found by** the model that mended the readers, by reasoning.

**How it showed.** It was not released. A delta converts only the patients whom it touches, so a source would have had two readings for good.

**Cause.** The kept rows did not say by which rules they were last read.

**Fix.** They have a note now, and a load that finds another reads all of them again. `Release.R0_4` and `Mended.in05` give each changed row's old id, so nothing doubles and corrections hold.

**Cost.** A source's first load after the upgrade sends all of its events. It stops where a wholly retracted stay would gain a discharge; the first guess was that this would be left out by itself.

**Test.** `MisreadByLastReleaseTest`, on a folder that 0.4.0 wrote.
