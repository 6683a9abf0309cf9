# After a change of `--ids`, an erasure took too much or too little

- **Found by** a model testing the fixes of withdrawals.
- **How it showed.** A site gave `--ids network` by mistake, and changed back. Erasing another site's 17 then took `local:a:17` out of a pinned snapshot. After one change, a complete erasure left the pseudonym in files under its former prefix, and the events of a merged record that the server had deleted.
- **Cause.** Both directions of the change counted as sure. Nothing blanked a former name, or followed merges into it.
- **Fix.** Erasures follow only a source's latest change, and only from the present name. They follow merges into the former name, and blank it once it has no event.
- **Cost.** Such an erasure reads the site's rows once more. A snapshot that `accept-loss` gave up loses its upper bound if it had the former name.
- **Tests.** `WithdrawnMergesTest.anErasureFollowsNoChangeOfIdsThatWasTakenBack` and the two after it.
