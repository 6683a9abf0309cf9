# Withdrawals miss some merges and changes of `--ids` that 0.4.0 loaded (partly open)

- **Found by** a model testing the operator's tools, on both releases.
- **How it showed.** After all of the upgrade's steps, an erasure of `new` and `local:a:p` was called complete. A snapshot from before 0.4.0's merge and change still listed `old` and `p`.
- **Cause.** Release 0.4.0 recorded neither link at the site. The reload told only of the merges that its extract still had, and changes no ids.
- **Fix.** A FHIR source's first load reads the merges in its kept rows before it drops any (`UntoldMerges`). It tells the site of each, unless the load itself says how that record stands.
- **Cost.** That load reads the linked patients' rows once more. It stops if such a merge joins a withdrawn record with a visible one, as at any new merge.
- **Still open.** A change of `--ids` by 0.4.0, and a merge that the kept rows no longer show, or whose source is unloaded or replaced with `--instead-of` before its reload. Name each of such a patient's ids.
- **Why.** A source's older rows show which names it has had, so the site could infer the change. That was not tried: the link would hide patients at once, though a former name may be a stranger's and no load has asked.
- **Test.** `LinkedByLastReleaseTest`, in which `aWithdrawalFollowsAChangeOfIds` and `aWithdrawalFollowsAMergeThatNoKeptRowShows` are marked.
