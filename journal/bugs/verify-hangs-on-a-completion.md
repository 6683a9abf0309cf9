# `verify` did not end on a chronic patient's completions

- **Found by** a model testing the stated limits at their edges.
- **How it showed.** `verify 'FIRST COMPLETION OF (a THEN a)'` gave no verdict in two minutes on one patient of 200,000 events.
- **Cause.** The reference searches from the last step to the first. To learn where matches end, it ran that whole search for each row of the last step.
- **Fix.** `Completions` searches once, forwards. It negates the instants, so that the latest beginning of an `ALL WITHIN` becomes an earliest end, and `Starts` and `Endings` serve unchanged. It still shares no code with the engine, and `StudyFormsTest` compares the two.
- **Long windows.** A guard that found too little scanned its whole window for every step. For `ITS VALUE`, and for a count with one window from `IT`, `Stretch` now keeps the window's keys from step to step (`aLongWindowThatFindsNothingCostsAboutAsMuchAsAShortOne`).
- **Still open.** A count with several places, a span, or a window from `ITS END` still scans (`soDoesOneFromTheStepsEnd`, marked). Those windows do not move in one order, and the engine's method should not be copied into its yardstick.
- **Cost.** The reference has a second search to read.
- **Test.** `ReferenceTest.finishesACompletionOnADensePatient`, which had not ended after 30 s and now takes 0.5 s.
