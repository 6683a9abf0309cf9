# A query did not trim the spaces that a write trims

**Found by** a model testing the fixes to dates and text.

**How it showed.** A tag written and asked for with a no-break or zero-width space at its end matched nothing, with no note.

**Cause.** Writes had begun to trim those, and queries still used `String.strip`.

**Fix.** Under the current rules a code or a tag's value finds its trimmed spelling as well as the typed one, which 0.2.0 stored. A prefix is trimmed only at its start, and a key at both ends. Both sides share `Texts.PADDING`.

**Cost.** A key that 0.2.0 stored with such a space can be named only on its own snapshots. A unit is not trimmed, so a padded one is refused or noted as another unit.

**Test.** `QueryTextTest.paddedTextFindsWhatWasTrimmedAndWhatWasNot` and `aKeyIsTrimmedAndAPrefixOnlyAtItsStart`.
