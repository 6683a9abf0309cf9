# `verify` did not end on a chronic patient's completions

- **Found by** a model testing the stated limits at their edges.
- **How it showed.** `verify 'FIRST COMPLETION OF (a THEN a)'` gave no verdict in two minutes on one patient of 200,000 events.
- **Cause.** The reference searches from the last step to the first. To learn where matches end, it ran that whole search for each row of the last step.
- **Fix.** `Completions` searches once, forwards. It negates the instants, so that the latest beginning of an `ALL WITHIN` becomes an earliest end, and `Starts` and `Endings` serve unchanged. It still shares no code with the engine, and `StudyFormsTest` compares the two.
- **Still open.** A guard that finds too little scans its whole window for every step, so a long window is quadratic. Mending that for each kind of guard would copy the engine's methods into its yardstick, and was not tried.
- **Cost.** The reference has a second search to read.
- **Test.** `ReferenceTest.finishesACompletionOnADensePatient`, which had not ended after 30 s and now takes 0.5 s.
