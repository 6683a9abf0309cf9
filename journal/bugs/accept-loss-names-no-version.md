# `accept-loss` did not say what was lost if the site was slow to report

- **Found by** the history checker's seed 9202, on a crowded machine.
- **How it showed.** The command said only that the loss was accepted, and not to send any write again. The judge reads the boundary there, so it reported the 246 writes since the backup as lost, and 393 answers as wrong.
- **No write was lost wrongly.** Answers called version 434 lost, and the first write after the restore got 435. With that boundary added, the same record breaks no rule.
- **Cause.** The command returned early if the site had not yet reported, though the reply had `lostVersion`.
- **Fix.** It says what is lost in either case. That costs nothing.
- **Test.** `AcceptLossCommandTest`. It was not run without the fix, nor was the seed run again.
