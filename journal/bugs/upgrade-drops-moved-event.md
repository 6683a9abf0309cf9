# The upgrade deleted an event that a correction had moved

- **Found by** a model testing the operator's tools.
- **How it showed.** An event that was moved to another site with its id was nowhere after both had reloaded.
- **Cause.** `--instead-of legacy` removed every event whose id had the shape of an old data set's.
- **Fix.** The load claims its old events (`LegacyClaim`): by their ids, and by each row's table and key, from which the site can check the id of an event that has changed or that this release no longer gives. `LegacyRows` removes those alone, and lists the rest. An id that another site has corrected is not claimed. Old log entries still remove by shape.
- **Cost.** Two more messages for each row to each site, during this one load. Events of rows that are gone or renumbered stay until `unload --source legacy`. Speed not measured.
- **Test.** `UpgradeReloadTest.anEventThatWasMovedWithItsIdStays`; `aRowThatHasChangedLosesItsOldEvent` and `visitsThatAreNowJoinedLoseTheirOwnAdmissions` guard against keeping too much.
- **What failed.** A stricter test of the id's shape cannot work, since a moved id is a true one.
