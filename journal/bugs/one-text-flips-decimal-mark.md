# One answer of `1,2` made `1.025` a thousand times too large

- **Found by** a model testing the readers of files.
- **How it showed.** A form's answer for two ticked boxes made the comma the source's decimal mark, for earlier loads' texts too.
- **Cause.** The fix of [decimal commas in text](decimal-comma-in-text.md) took any one text as proof. No release had this.
- **Fix.** Two small whole numbers around a comma, with no unit or sign, prove nothing. If only they speak for a comma and a text has two readings, the load stops for `--decimal`.
- **Not taken.** Counting votes, since a delta has few. Ignoring such texts, since a German `1,3` beside `1,250` looks just the same.
- **Cost.** That stop, for a source that has both.
- **Test.** `WrittenResultsTest.anAnswerThatMayBeAListSettlesNoMark`.
