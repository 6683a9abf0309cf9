# After a change of `--ids`, a withdrawal hid only the name that it was given

- **Found by** a model following the testers' leads.
- **How it showed.** `withdraw local:a:7` left `7` in older snapshots, and the reverse.
- **Cause.** Nothing remembered whom a source had renamed.
- **Fix.** The site keeps that as [a link](../withdrawing-merged-records.md), which withdrawals follow as they do merges.
- **Cost.** Such a load reads each of the site's rows once more. A change that 0.4.0 made is not known.
- **Test.** `WithdrawnMergesTest.aWithdrawalReachesTheNameUnderOtherIds`. `aChangeOfIdsLinksNoPatientThatItsSourceLacked` guards against hiding too many.
- **Changed test.** The case `withdrawn-under-other-ids` expected a stop on the way back, for a name that the withdrawal now reaches by itself. It undoes that first and still demands the stop, and then checks that the carried withdrawal hides the patient.
