# An undated death came after unused refills

- **Found by** a model testing the readers of files.
- **How it showed.** It lay a year after the last order.
- **Cause.** Every end counted as a sign of life.
- **Fix.** An end that was worked out does not. Such deaths move at the next load.
- **Test.** `RareInputsTest`.
