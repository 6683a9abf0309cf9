# A file that is cut inside its last value loads with no remark

- **Found by** a model following other testers' leads.
- **How it showed.** A last value of 180 was cut to 18, and the load exited 0.
- **Cause.** A last row needs no line break, and the readers do not say when it has none.
- **State.** Open. No fix has been tried.
- **Test.** `OperatorsMishapsTest.aLastRowWithNoLineBreakGetsARemark`. It is marked as expected to fail.
