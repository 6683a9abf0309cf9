# A correction under an id of 0.2.0 raced the first reload

- **Found by** reading [the fix for such ids](old-id-misses-reloaded-row.md), and then shown by its tests.
- **How it showed.** A retraction was checked before the reload counted, and logged after it. It was acknowledged, and its row stayed live under the new id until the next load.
- **Cause.** Only the replica that took the request looked for the dropped id.
- **Fix.** The log looks again when it applies a write or a part (`Originals`), and refuses it with the same 409. A large file is checked when it is compared, and is sent again if a load has changed its source's ids since.
- **Cost.** Two more look-ups for a correction of an unknown id of a table's shape. Not measured.
- **Test.** `SiteStateTest.aCorrectionUnderAnIdThatAReloadHasJustDroppedIsRefused` and `CorrectedRowsTest.whenItComesWhileALoadChangesTheEventsId`.
