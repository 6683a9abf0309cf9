# The upgrade deleted events with ids of the site's own

- **Found by** a model running suspected losses.
- **How it showed.** Events of files and writes with ids such as `hospA-lab-0000123` went with `--instead-of legacy`.
- **Cause.** As for [a moved event](upgrade-drops-moved-event.md): it went by the id's shape.
- **Fix.** The same. Such events no longer stop later loads of the source either.
- **Cost.** `unload --source legacy` still goes by shape, and the manual says so.
- **Test.** `UpgradeReloadTest.anIdOfTheSitesOwnIsNotTakenForADataSets`.
