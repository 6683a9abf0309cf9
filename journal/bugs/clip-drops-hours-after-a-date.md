# A clip that cuts nothing drops the hours after a date alone

- **Found by** a model testing the fixes to spans.
- **How it showed.** All is in UTC. A stay ends on 5 March at 12:00, and a diagnosis is dated to that day. `DURING "stay" FROM 0 HOURS BEFORE TO 5 HOURS AFTER IT` holds, as the manual's table says of instants. It fails once the stay is `CLIPPED TO "2020-03-05"`. Release 0.4.0 found it, and so did `e6d26ffb` if the clipped stay was then joined. The reference agrees with the engine.
- **Cause.** The test of a clip's last date takes a date alone as its day's last second, so five hours later is the next date.
- **Fix.** That test takes a date alone as its day's start, in the engine and the reference. It costs nothing.
- **Test.** `LocalDatesTest.aClipThatCutsNothingKeepsTheHoursAfterADateAlone`.
