# Withdrawals miss some merges and changes of `--ids` that 0.4.0 loaded

- **Found by** a model testing the operator's tools, on both releases.
- **How it showed.** After all of the upgrade's steps, an erasure of `new` and `local:a:p` was called complete. A snapshot from before 0.4.0's merge and change still listed `old` and `p`.
- **Cause.** Release 0.4.0 recorded neither link at the site. The reload tells only of the merges that its extract still has, and changes no ids.
- **Still open.** Name each of such a patient's ids. No fix was tried, and it has no test, since that needs a data folder of 0.4.0 with both.
- **Idea.** A source's older rows show which names it has had, and the kept rows have the merges until the reload.
