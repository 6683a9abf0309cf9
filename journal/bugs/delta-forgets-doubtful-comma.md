# A delta read `1,250` as 1250 after a load with `120,5`

- **Found by** a model testing the connectors.
- **How it showed.** One load of both texts stopped for `--decimal`. Two loads gave 1250, with exit 0.
- **Cause.** A text that is a decimal or a list objected only within its own load. [An earlier fix](list-of-codes-flips-decimal-mark.md) had made that kind of text.
- **Fix.** The source's notes keep that there was one. It objects only to a delta that has a text with two readings, so other deltas gain no stop. That costs one more note.
- **Test.** `KeptRowsTest.soDoesAnEarlierTextThatMayHaveADecimalComma`.
