# ATLAS ignored a corrected sex, and kept two stale ids

- **Found by** a model testing the clients; the third case by reading.
- **How it showed.** A man who was corrected to a woman stayed a man in definitions. A source code that was replaced in its tag too still matched the old source concept. And a row's source event kept the old `standard_id` when the standard code was corrected, which custom eras read.
- **Cause.** The export's mark tied `gender` to nothing, and the ids only to each event's own code.
- **Fix.** It also ties `gender` to the code, the ids to the row's first code, and `source_id` to `source` (`DerivedTags`).
- **What failed.** Words with the same tags could not be told apart, so a mark without the new ones dropped sound ids. Each now has a label.
- **Cost.** A mark has up to two more words of 18 characters.
- **Test.** `DerivedTagsTest`.
