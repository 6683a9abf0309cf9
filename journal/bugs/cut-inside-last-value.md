# A file that is cut inside its last value loaded with no remark

- **Found by** a model following other testers' leads.
- **How it showed.** A last value of 180 was cut to 18, and the load exited 0.
- **Cause.** A last row needs no line break, and the readers did not say when it has none.
- **Fix.** `FileRows.remark` says so, for event files and for a data set's tables of events. It costs nothing.
- **Test.** `OperatorsMishapsTest.aLastRowWithNoLineBreakGetsARemark`. `PartForWholeTest` has a table.
