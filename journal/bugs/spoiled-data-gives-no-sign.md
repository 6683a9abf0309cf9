# Data that an earlier release may have spoiled gave complete answers with no sign

- **Found by** a model that listed the known bugs of 0.6.0.
- **How it showed.** After an upgrade, misread FHIR and MEDS rows stayed until their source's next load. So did the gaps and twins of [a large load of 0.4.0 or 0.5.0](two-segments-settled-at-once.md). Neither an answer nor `status` said so.
- **Cause.** A site knew only whether a source was from before 0.4.0. It did not store by which rules a later one was read.
- **Fix.** A data set's load gives its source the version of its order (`Sources.noteRead`). While that is below today's, answers have the note on earlier releases, and `status` names the source. Any load ends this, even a delta, since a release's first load sends all kept rows and the site compares them all. Snapshots from before it keep the note. The next release gets the same by raising `LoadOrder.VERSION`.
- **Cost.** After the upgrade, every data set has the note until its next load, though most are sound. A load made before all of the site's replicas were upgraded does not end it.
- **Test.** `KeptFolderTest`, on the folders of 0.4.0 to 0.6.0.

## Why no more is possible

- **The site cannot mend the rows.** It has events, and the rows that they came from are only in the loading folder. A lost segment left no trace at all, since its events were counted as repeats.
- **It cannot tell which sources are sound.** Release 0.6.0 stored nothing that shows whether it loaded a source again. Sparing small OMOP sources would be wrong too, since 0.7.0 mends rows that `--zone` lost in any format.
- **A correction that an earlier release spoiled looks like any other.** Nothing stored says what its author meant, so those stay on the manual's list of things to check.

An unload does not yet leave the note on the snapshots from before it.
