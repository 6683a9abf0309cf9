# The fuzzing of messages between nodes had been cut

- **Found by** a model reading the history of the tests.
- **How it showed.** When the engine was replaced, plans fell from 10,000 rounds to 3,000 and replies from 1,500 to 400. Damaged requests and deep nesting had no test at all.
- **Cause.** The new tests were written afresh, and not compared with the old.
- **Fix.** All four are back at their old sizes. Requests are damaged field by field, inside a real merge.
- **What it found.** At seed 1,458 a damaged reply named a witness with no weeks. The merge read past the end of a list, which checks only under `-ea`, and so took the weeks of the witness before. It now fails the query.
- **Cost.** About 20 s of tests on a busy machine.
- **Test.** `WireTest`.
