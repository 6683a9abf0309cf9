# A delta's `>10.000` was 10 after a load with `12.000,5`

- **Found by** a model testing the fixes of the readers.
- **How it showed.** One load of both rows stopped for `--decimal`. Two loads stored the wrong bound, even if the first had `--decimal comma`.
- **Cause.** The source kept only the marks that its texts had shown.
- **Fix.** It also keeps those of cells and of `--decimal`. They object where a load's own cells show none.
- **Cost.** Such a delta stops for `--decimal`.
- **Later.** [Numbers that come after the text](later-number-doubts-text.md) question its reading too.
- **Test.** `KeptRowsTest.earlierNumbersObjectToTheReadingOfADeltasText`, and the next.
