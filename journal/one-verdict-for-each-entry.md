# One verdict for each entry

An erasure could [fork a site](bugs/an-erasure-forked-the-replicas.md), and [nothing noticed](bugs/a-fork-went-unnoticed.md). There were three questions: how to keep the kind out, what to do with entries that 0.6.0 has logged, and how to notice the next fork.

## Keeping it out

| Option | Outcome |
| --- | --- |
| Pass over rows with a purge's kill | Mends the six scripts, and leaves the rows that were never live and those of withdrawn parts |
| A narrower Java interface for the code that applies | It would cover the store, but not the rows, finders and prepared loads that it hands out, which loads share |
| Throw when the applying thread asks for something else | Turns a fork into an entry that ends the site |
| **Mark what may be asked, and walk the calls from `Contents.apply`** | Chosen. A new method is forbidden until somebody marks it `@Decided`. Four calls are excepted by name. |

A mark is only a claim, so `SameVerdictsTest` tries it: one seeded log, a replica that never rewrites a file, and two that compact, restart and copy checkpoints. It compares each verdict, and after each entry the rows, the totals and the patients. With 24 ids and 6 patients, 13 of 25 seeds failed on 0.6.0.
It waits for each load to be prepared, so it varies *where in the log* that happens and tries no race between threads.

The ledger got the same (`SameResultsTest`), and showed no difference in 60 seeds. Giving every test of its rules a twin showed none either, and is left as an option because it takes minutes. One read would have appended audit entries on one node alone, though no caller sent it.

## Entries of 0.6.0

Such an entry was answered with the purged row or without it, and either may be the one that saves.

| Option | Outcome |
| --- | --- |
| Judge without the row | Loses the writes that only the row saved |
| Save every correction of an unknown id after a purge | The same on every replica, but 0.6.0 refuses those for certain once its files are rewritten. During a roll that would fork for seven days, where the bug had seconds. |
| Remember the purged rows' ids | The same fault, and it keeps something of an erased patient |
| **Judge both ways with what this replica still has** | Chosen. Each correction passes if either way passes it. |

Compaction runs during a replay, so the replica keeps its files as they were until it serves. The result still goes by the replica's checkpoint: one that was taken after the rewrite has no row to judge by. So an upgrade can leave a fork, or make one, and must then find it. Until the switch, a leader of 0.7.0 puts off purges while unloaded rows are kept. A leader of 0.6.0 cannot be stopped from logging them.

On real processes, a site of 0.6.0 whose three replicas were all stuck served again after the roll. One that lacked 50 acknowledged events on one replica had them on all three. Where that replica had since taken a checkpoint, it stood aside within half a minute of the roll. For such an old fork the first replica to report counts as right, so an admin must compare the exports.

## Noticing

| Option | Outcome |
| --- | --- |
| Followers compare with the leader in each append | The leader is right by no rule, and it misses replicas that all replay alike |
| Each replica asks the ledger now and then | Wrong answers until it asks |
| **Each version carries its reporter's hash** | Chosen. A query brings the hash along, so it costs no message and leaves no window. The reporter is the one that acknowledged. |

The hash takes in each change's verdicts and totals. A replica keeps it for its last 16,384 changes, and a checkpoint for 1,024. An older version is not checked by itself, but any later check covers it. For entries of 0.6.0 it is a hash of the totals alone, since replicas replay different stretches of those.

We first meant to hash the patients' names into it, and into the guard on ranks. But a stored hash of a name outlasts its erasure and can confirm a guess, and a gateway blanks a name at another moment than a site. Both therefore take each patient's *range*, the eight bits that an erased name keeps anyway. That misses a lone swap once in 256 times. The verdicts catch its cause, and the daily digest, which is never stored, has the whole names.

A replica that differs *stands aside*. It must not lead or propose either, since a purge names patients by its own numbers. It still votes, so the one right replica of three can go on taking writes. That one takes a checkpoint at once: an emptied sibling that replayed the log would fork again.

The daily digest no longer rebuilds anyone. At first, a replica that was already outvoted stopped the others anew in each round, until the second of them had finished; they now remember it. The digest compares only replicas with the same verdicts, or two wrong ones would outvote the one that the ledger vouches for. If all replicas differ from the ledger, the writes are lost as in a restore, and `accept-loss` is the way on.

An export from such a replica must name it. Giving it unasked would pass off its contents as the site's.
