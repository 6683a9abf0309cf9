# A moved date alone came back from an export as a time

- **Found by** a model reading the export's code.
- **How it showed.** The copy had the same instant and local date, but counted as timed, so ends and gaps beside it were no longer whole days.
- **Cause.** Text had a form for a moved end, and none for a moved start.
- **Fix.** In a file and in the Java client's JSON, such an event has a word in its `as_exported`, with a digest of its time (`DerivedTags.inText`). Every way in makes it a date alone again, unless the time was changed.
- **Not taken.** `2024-01-12 moved to …` in `time`, as for ends. Many dates move, and programs parse that column as ISO 8601.
- **Cost.** Such a row is 30 characters longer. The mark at first had [no room beside 32 tags](export-mark-has-no-room.md).
- **Test.** `DerivedTagsTest.aMovedDateAloneStaysOneThroughText`.
