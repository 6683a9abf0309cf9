# Electing the ledger's leader without every hospital

**This design is not in the product.** A review [broke it](#the-review-broke-it), and its code is in [`experiments/ledger-pacts`](../experiments/ledger-pacts). The argument below stands as it was written.

**Problem.** Call the three ledger nodes D (down), R (restarted) and U (unbroken). A volume that is rolled back looks like a restart. So an entry that D and R committed without U may now be on no running node.
R and U therefore asked most replicas of *every* site before they elected. One dead site stopped all writes and queries, and among 300 sites one is always dead.

The cure must lose nothing that was kept before: no write, pin, audit entry, token act or definition.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Elect once half of the sites have answered, and doubt the rest | Answers stay right. But a pin or audit entry that only D holds is overwritten, where the wait would have kept it. And a write that only the dead site saw forces a rebuild, which voids every token. |
| The same, and most sites witness every entry before it is acknowledged | Every query has an audit entry. That is a synced write on 300 replicas for each query, and a hospital's write would wait for other hospitals. |
| Acknowledge only what all three nodes hold, and drop a silent one with the word of most sites | It also covers D and R failing at the same instant. But every entry waits for the slowest node, a paused follower stalls the ledger, and losing one machine that has a ledger node and half of the sites stops it. |
| Five ledger nodes | It already works, and moves the problem to two down and one restarted. It needs five machines. |
| **A pact:** while D is silent, R and U promise that both hold all that is acknowledged | That is so anyway while D is silent, so it costs nothing. With all nodes up there is no pact. |

## The protocol

A pact has a number, its *holders* (a bare majority of the ledger's nodes) and its *sites* (those that were not retired when it was made). The log has at most one in force.

1. **Making.** When an entry was committed by a bare majority and the other members do not answer, a pact of that majority is logged. Nobody else is asked.
2. **Keeping.** An entry that is applied under a pact is answered only if every holder has synced it, or else once the pact's end is committed after it in the same history.
3. **Ending.** Nodes are told "pact n is over", and sync that. The end is logged only once *all holders* have done so, or a quorum of replicas at *most of its sites*.
4. **Using.** A candidate need not hear every site if, asked afresh:
   - some ledger node has applied pact n, and a holder of it has run without a break since it was part of a working ledger;
   - the candidate's log is as advanced as those of all ledger nodes that answer;
   - enough replicas to meet every quorum answer at *half* of the pact's sites; and
   - no node that answers was told that pact n, or a later one, is over.

   It must still hold the highest mark that anyone shows, and it still doubts every site until that site is heard.

## Why it is safe

Assume what was assumed before: a running process does not lose its log, and a quorum of a site's replicas does not forget what it synced. Take a candidate that passes rule 4, with U as the unbroken holder, and any acknowledged entry e.

*The end of pact n was not committed before the election.* Otherwise rule 3 had been met before. Either all holders knew, and U would have said so. Or most of the pact's sites knew, and any half of the same list includes one of them. The list is in the pact, so adding or retiring sites cannot part the two.

*If e comes after the pact,* it was applied under it. With no end committed, rule 2 says that U synced e. U has not lost it, and the candidate's log is as advanced as U's, so it has e.

*If e comes before the pact,* it is in the log of the node that applied the pact, and so in the candidate's.

So the candidate has every acknowledged entry, of whatever kind. The rule sits where entries are proposed (`Pacts.propose`), and knows no command. A new kind of saved data gets it by being a ledger command.

D may hold entries that were committed but never acknowledged. They are overwritten, and D rejoins as any replica does whose history differs. No mark of theirs has left the ledger, so no site is "forgotten" for them.

## Traps found while writing this

- **Ending a pact by a mark,** as a revocation is witnessed, hands out the mark of an entry that may yet be lost. A few sites that had taken it and then fell silent would force a rebuild. So the end is a number, and not a place in the log.
- **The end may be committed by a later leader.** A paused D could wake after R and U have overwritten e, end the pact through them, and acknowledge e. Hence "in the same history" in rule 2.
- **An end that is only in the log** may be synced at U but not yet applied, and U would still vouch. So holders are told outside the log too.
- **An emptied replica forgets the number.** Every answer of the ledger carries it, as it does the mark.

## What it costs

One new wait. D was cut off, comes back, and U fails before the pact is ended, which takes one entry and one call. If half of the sites are down too, R and D answer nothing until U or most sites return. Had D restarted, they would have waited before as well.
No design avoids that. With half of the sites on each side, R and D cannot tell that U is not electing with a rolled-back R, so one side must wait.

## What still waits for every site

- D and R fail so close together that the leader has committed nothing since it noticed. It notices a kill when the socket closes, and a hang after about a second.
- Both R and U have restarted. They could both be rolled back to a pact that is over. Electing would be safe against one rollback, but would lose what D holds after two, and before this change that was kept.
- More than half of the sites are silent.

## What the runs showed

All were on a busy machine.

- One trial kills a site of two, kills a ledger node, writes once, and at once kills and restarts another. In 14 of 15 timed runs the next write was acknowledged, 0.05 to 1.4 s after the start command returned. Two of five untimed runs failed too.
- We first blamed the leader's failed call for coming after the commit, and had it look at the connection instead. That was not the whole cause. In the failure that we traced, the dead process's socket was reset 12 ms *after* the write's last entry was committed, and the second kill followed at once. To the leader the two nodes failed together, and it waited as before.
- Closing that gap means waiting for the third node at every entry, which is the third option above. We left it.
- The history checker's seeds 4101 and 4102, with three losses of the ledger each, broke no promise. It has no fault aimed at pacts.
- With the check of an ended pact taken out, `PactsTest` sees a rolled-back node lead. With rule 2 made a best effort, it sees an answer behind a holder's back. No test reaches "in the same history".

## The review broke it

A model that had written none of it lost an acknowledged pin with one rollback, in a run. Site b is dead throughout.

1. R and U have a pact.
2. R and D are parted from U and site a. They reach term 4, and commit entries that the pact keeps from being acknowledged.
3. D is cut off, and R is rolled back. U is elected under the pact in term 3, and acknowledges a pin.
4. D returns while site a and the gateway are out of reach. Its term beats U's, so it leads, and the pin is gone.

The argument shows that the *next* leader has every acknowledged entry. It only asserts that D is then overwritten, and nothing ensures that: a rollback lets terms fall.
In step 2 a read also showed a definition whose saving was refused, and that version later had another text. Rule 2 covers entries, and reads are none.

A second run lost a pin in another way. A replica that had been told of the pact's end lost its `ledger-seen`, and still counted for its site in rule 4. Release 0.3.0 loses nothing in either sequence.
By reading, the new wait is also wider than stated: U may fail at any time before D returns.

Its own tests, CI's fault runs and four new seeds of the checker had all passed. A next attempt must make every election honour what the pact's holders have applied, hold reads to the pact too, count no replica that may have forgotten, and go through a model checker first.

## Two limits that stay

After most ledger nodes restart, a site with one replica of three up is missing from new snapshots. That replica may lack the last acknowledged write and its mark, so if it confirmed its site, a complete answer could lack the write.

A site that is configured but has never started is missing after such a restart too, since the ledger may have forgotten its first report. The planned cure was to have other sites witness a site's first report, and to leave out a site of which they know nothing. It was worked through on paper, and not built:

- Today that site's own silence keeps answers incomplete. With the cure, a ledger that is restored together with its witnesses would give complete answers without writes that the silent site still holds. That breaks a promise.
- Waiting for half of the sites gains nothing over waiting for all that have reported, since any unconfirmed site makes answers incomplete anyway.
- Witnesses retire, and the ledger may forget that as well. Sites that first reported under an earlier release have no witness. Each needs a rule of its own.
- A hospital's first write would wait for other hospitals.

Taking the site out of `cluster.yaml` until it can start has none of these faults.

## A second look at the waits

After [the rule on vouching](who-vouches-for-the-ledger.md) changed, we went through them again on paper. In each, the running nodes hold exactly what they would in a history where going on loses something that a silent node still has.

| Wait | The history that looks the same |
| --- | --- |
| D is down, R has restarted, and a site is dead | D and R committed that site's write without U, and R was rolled back. |
| A site has one replica up | The other two acknowledged a write, and the ledger was rolled back. |
| A site is laid out, and never started | It was added, took writes and kept a withdrawal, and everyone else went back to before that. |
| A replaced replica is awaited | It was part of the quorum that synced the last mark, and the replicas that answer are older copies. |

So no rule at the time of the restart can end them. Only more work before each acknowledgment can, as pacts tried for the first. For the third, sites that kept running could witness each `add-site`. That would not help after a power cut, and was not built.

Five ledger nodes avoid the first, and the others too if they restart in turn. `layout` now makes five when `--ledger-hosts` names at least five machines.
It does not when the ledger shares `--hosts`: the two further nodes would go to a second hospital, with the pseudonyms and the secret of withdrawals.
