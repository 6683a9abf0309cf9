# An export left its mark out beside 32 tags

- **Found by** the model that [added the mark for moved dates](export-loses-date-alone.md). The other two ways were found while mending it.
- **How it showed.** A moved date alone with 32 tags loaded back as a time. An OMOP row with 32 tags had no mark either, so a correction of it kept its stale tags. A row with 15 or more groups of derived tags got a mark of over 256 characters, and its export was refused.
- **Cause.** `as_exported` is never stored, but was checked against an event's limits before it was taken off.
- **Fix.** Text is unmarked first, and checked then. A file or JSON always has the whole mark.
- **Cost.** 0.2.0 refuses a row with 33 tags. The binary stream keeps its limits: it has a field for a date alone, but such a full row has no mark there, so a program that corrects it from the stream must drop stale tags itself.
- **Test.** `DerivedTagsTest.aMovedDateAloneWithTheMostTagsStaysOne` and the two after it.
