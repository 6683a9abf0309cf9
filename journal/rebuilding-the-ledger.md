# A ledger that forgets

**Problem.** An outside recorder and judge found four ways in which 0.1.0 gave a complete, wrong cohort once two or three ledger nodes lost entries. One was a hub
restored from last night's copy. A restored ledger also showed half a correction, and let a withdrawn one take effect. The cause was one: the ledger was the only holder
of facts about sites (patient numbers, outcomes, accepted losses), and it assumed that its own state was whole.

**Sites own their facts.** A site's log now numbers patients, and keeps a note of every part and outcome. The ledger mirrors both through two cursors. So a rebuild has no
protocol of its own: it raises an epoch, marks every site unheard, and lets the ordinary reports run. From nothing the cursors are 0; from a copy they are a true prefix.
The site's first entry in an epoch names the ledger, and is also the barrier which shows that the report covers every earlier acknowledgment.

**How does the ledger know to doubt itself?** A volume rolled back under the file system looks like a restart. These were reasoned through, and only the last was built:

| Option | Why not |
| --- | --- |
| The site compares the query's ledger position with the mark of its last acknowledgment | A query that is merely concurrent looks like a rolled-back ledger that has not caught up. |
| Each replica checks every new ledger leader before it serves | A follower often has neither the mark nor the applied write, and may be the first to start. It also makes a site that is cut off from the ledger missing after each failover. |
| Doubt only when the folders are seen to be copies | Misses the volume snapshot. |
| Doubt every site whenever most ledger nodes have restarted, until most of its replicas have shown their marks | Built. The query path is unchanged. |

The price is availability in one double fault: after most of the ledger restarts, a site with only a minority up is missing, where it used to answer. The marks must also be on most replicas
always. 0.1.0 skipped that when an entry was on every ledger node, which is no help once all of them are rolled back. That costs one round trip inside the site, beside a sync that was already there.

**A trap.** Telling nodes the newest mark, to spread a revocation, would overwrite the very mark that proves a loss. Nodes are asked to call the ledger instead, and a ledger that lacks their mark refuses them.

**The epoch is not in `cluster.yaml`.** That file is on the hub, and comes back from the same copy. The epoch is one more than any node in reach has heard of. If a silent site knew a higher one,
it shows as forgotten, and a second rebuild passes it.

**Snapshots made meanwhile never complete.** The first design bound a silent site's version once it was heard. But the bound version may hold a write that was sent after another site
acknowledged one which the snapshot lacks, and that breaks the order of writes. So such an id gets 410.

**Numbers after a loss.** The first design had a restored site take the ledger's surplus names back, so that no ordinal is used twice. That needs the site to refuse new patients until it has, and lets sites read the directory.
Instead a version names a *history* of its site's list, and a loss starts a new one. The upgrade uses the same step, and keeps the prefix that has no gap.

**Waiting parts.** In 0.1.0 every report and every version listed all waiting parts. With 1,000 at one site a ledger follower wrote 5.8 MB/s instead of 0.03, and long lists of sites pushed the report past the
ledger's limit for good. A version now lists the few parts that are released but not yet settled, and the site works out the rest. With 20,000 waiting at each of two sites, a report is under 200 bytes and
a snapshot under 300 (`CorrectionsTest`). The cap of 1,000 is gone. A site keeps its notes on the heap and writes them all into each checkpoint, which will need paging at millions of corrections.

**What the history checker found.** No wrong answer, and two ways to get stuck. `rebuild-ledger --backup` refused when every node still held an old copy; now it goes on from those. And with all three volumes
rolled back and a site down, the most lagging node waited for that site although it already lacked a known mark. So the group never saw that nobody could lead, and `status` never named the command.

## What guards against a rollback

| Fault | What prevents harm |
| --- | --- |
| The leader is dead, paused or cut off | After 200 ms of silence a caller asks the other nodes every 100 ms. Reads go through the log, so the old leader cannot answer. |
| One caller cannot reach the leader | After 1 s it asks a follower to relay. |
| A node's volume is rolled back underneath its file system | No node leads unless its log holds the highest mark that site replicas and gateways report, and no node answers a caller who has seen more than it holds. |
| Disks are emptied | An empty folder founds a ledger only when an admin says so. One such node rejoins by itself. |

A site replica syncs each mark that the ledger tells it to `ledger-seen` in its data folder. A site acts on an answer only once its mark is on **most** of
the site's replicas. Gateways keep marks in memory, and sync one when a token is revoked.

| At an election | It needs, besides a majority of the ledger |
| --- | --- |
| A majority has heard from a leader since it last started, so nobody in it can have been rolled back | nothing |
| Every ledger node answers | nothing |
| Otherwise: with 3 nodes, one is down and another has just restarted | most replicas of **every** site that is not retired |

So with one of three ledger nodes down and another just restarted, a whole site that is down too stops the ledger, and `halvern status` names that site.
The two nodes cannot tell this from a rollback of writes that only that site was told of. Start the site or the third node. A ledger of five
nodes elects without the sites while one node is down and another restarts.

## The time of a rebuild

The time follows the number of patients, not of events. With 105 million events of 210,000 patients at 4 sites (`generate`; one replica each), emptying all three ledger nodes and running
the command took 6.9 s, their start included. That is one run on a 32-core machine at a load average of about 80, and a query gave the same members before and after.
