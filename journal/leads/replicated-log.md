# Leads in the replicated log

## Open, by reading only

- **Ratis discards a vote from an empty log** once the candidate has committed anything (`LeaderElection.nonEmptyLog`). A founder that never got a first entry thus cannot help elect a leader, until a third replica is back. It was left, since the check also guards against a founder's disk that was rolled back to empty.
- **A truncation of a closed segment that fails before its rename** leaves a file shorter than its name says. The repair takes that for damage, so the replica rejoins, though it has lost nothing acknowledged.
- **A failed sync of a folder is tried again, and then trusted.** That is sound only where the file system stops or retries after such a failure.
- **A leader whose `cluster.yaml` is still the old one unseats nodes that were just added.** They must then rejoin. It takes a majority of both lists, so nothing is lost, and `status` names the seats that its file lacks.
- **A cut from five nodes to three stops the group while one of the three is down**, since the removed nodes can no longer be called.
- Ratis's file calls were gone through in its source, but only some are failed in a test of the project's own: those of a start, a truncation and the vote.

None of these loses an acknowledged entry or changes an answer: each costs a rejoin or a wait, or needs a file system that forgets a failed sync of a folder.

## Ruled out

- **A lagging replica drops its log before it has opened the checkpoint that it copied.** The checkpoint's last entry is committed and this replica lacks it, so a majority without it holds all that its log had. Damage that the leader sealed is then one bad copy of that majority's, as it was before.
- **RocksDB 11.8.1**, read beside `Store`. A checkpoint flushes first, and fails if the flush does or the store has stopped, so writes that skip RocksDB's own log are in it. It copies the manifest up to its recorded size. `DBImpl::Recover` would start an empty store if it could not see `CURRENT`, but refuses because a checkpoint has a log file, though an empty one. `StoreTest.aStoreThatCannotBeSeenIsNotReplacedByAnEmptyOne` holds it to that.

## Settled

Each has its file in `journal/bugs`.

| Lead | File |
| --- | --- |
| Ratis formats its folder | `ratis-formats-its-folder.md` |
| A write that waits for the third of three seats keeps added nodes out | `added-nodes-stop-the-group.md` |
| A resumed copy trusts a failed sync | `failed-sync-trusted.md` |
| A file left by a purge keeps erased events | `failed-purge-loses-log.md` |
| A truncation forgets the members of its batch | `truncation-forgets-members.md` |
| A hand-over that fails at once is never cleared | `failed-hand-over-never-cleared.md` |
| An unreadable list of members is taken for none | `failed-stat-cuts-log.md` |
| An unreadable label is taken for none, and a failed scratch folder gives 500 | `two-misread-io-errors.md` |
| A follower that is far behind in applying wins | `winner-behind-in-applying.md` |
| A renamed folder does not wait for removed nodes | `removed-majority-returns.md` |

## Runs of the checker

All were on a shared machine of 32 cores, with `--sites 2 --slips 1 --pace 0.5`. No other seed was run on these fixes.

| Seed | Faults | Code | Load a core | Result |
| --- | --- | --- | --- | --- |
| 3001 | 8 | Before the fixes for added and removed nodes | 0.57 | Every promise held. Writes resumed within 1.41 s of losing a site's leader, and 3.27 s of losing the ledger's, three times each |
| 3002 | 14 | With their first form | 1.74 | Every promise held. It timed no failover |
| 3003 | 8 | With their last form | 0.99 | Every promise held. It timed no failover |
| 3101 | 8, and a loss of the ledger | With the guard against a removed majority | 2.19 | Every promise held |
| 3102 | 10, likewise | With second names for the log at a start | Not noted | Every promise held |
| 3103 | 12, likewise | With the log copied to added nodes | Not noted | Every promise held |
| 3104 | 12, likewise | With repeated pre-votes answered outside Ratis | Not noted | Every promise held |
| 3201 | 10, likewise | With quorums of seats, and the hand-over of a winner that lags | 0.68 | Every promise held. Writes resumed within 1.55 s of losing a site's leader, once, and 2.54 s of losing the ledger's, twice |

A tester's random I/O errors on ten kinds of file call, under whole groups, ran for 150 s. After each of 21 spells service was back within 5 s, and nothing was lost.
