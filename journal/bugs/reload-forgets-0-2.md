# Loads after the upgrade undid what 0.2.0 had corrected

- **Found by** a model testing the operator's tools.
- **How it showed.** (1) `--instead-of`, or an extract that lacked them, dropped a file's corrections. (2) The second load of a retracted Encounter stored its admission. (3) A stay that 0.2.0 had joined came back. (4) A load with no option left a date where 0.2.0 had put it.
- **Cause.** (1) Only a lower revision was checked. (2) Of three events that fell with one correction, the last was remembered as its own. (3) The old reading parted corrected visits, which 0.2.0 did not. (4) A row that had only moved was kept.
- **Fix.** (1) Any such row that would go stops the load. (2) The first is remembered. (3) The old reading joins them. (4) A source of 0.2.0 takes the load's places.
- **Cost.** (1) 0.2.0 stored nothing that tells a correction from an extract's own revision, so only the user can. (3) At a site with corrections, a patient with two inpatient visits is settled twice.
- **Test.** `CorrectedByLastReleaseTest`, on a folder that the released programs made.
