# A later `12.000,5` left an earlier `>10.000` at 10

- **Found by** a model testing the fixes of the readers.
- **How it showed.** One load of both rows stopped for `--decimal`. Two loads kept 10, with exit 0. A later `<0,5` also turned, unseen, a reading that the first load's numbers had borne out.
- **Cause.** `TextMarks` weighed only the load's own texts, and did not keep by which mark earlier ones had been read.
- **Fix.** It keeps that. A load that speaks against it stops, and its `--decimal` then settles the earlier texts, as it would in one load, with a remark. A reading that its own load's numbers bore out is not questioned by later cells.
- **Not taken.** A stop that only a whole reload could lift: the notes outlast a `--replace` of one table, so that reload would have stopped too.
- **Cost.** One more note, and the load that changes the mark sends all patients.
- **Test.** The case `later-number-doubts-text`, `KeptRowsTest.theMarkThatALaterNumberAsksFor…` and the next.
