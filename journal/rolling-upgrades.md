# Making 0.4.0 the older side of a rolling upgrade

Every upgrade so far stopped the whole network, and no evening suits 300 hospitals. The next release can carry the code that speaks two versions. But it cannot change how this one behaves beside it, so that had to be tried now.

## The order

**Sites in any order, then gateways, then the ledger.** Only sites then speak two query formats, and the planner and the merge never do. Gateways first would make both speak two, for as long as the slowest hospital takes. That was rejected on paper, and not built.

1. A new replica logs the old formats until surveys show the new release on every seat. Then its group *switches*.
2. Storage writes only its newest format. So a new replica refuses large loads until the switch, and an old one cannot read its checkpoint.
3. A site answers in the version that it was asked in.
4. A gateway speaks one version, and takes an old site for missing.
5. Query rules and the ledger's calls rise when the ledger switches.

## What this release needed

| Change | Why |
| --- | --- |
| Surveys, pings and `status` state the release. | The switch and the operator need it. 0.3.0 still called itself 0.2.0, so `ReleaseTest` ties the packages to one name. |
| A gateway of another release counts as not serving. | Parts, detours and the count of helpers then pass it over by the rules that they already had. A filter on parts alone would have left a detour through a gateway that may get none. |
| A part names its release, and another release declines it. | A gateway may be given a straggler before its first ping has returned. |
| Digests are compared only within a release. | Two new replicas that hash otherwise would outvote the old one, which would discard its data in the middle of the upgrade. The first design left it to each later release to pause digests. |
| `KeptMessagesTest` | The next release must know exactly what this one sends. |

These came from reading the code. The runs below found nothing more.

## Keeping the messages

The test finds every remote method and protobuf message by reflection, so a new one cannot be forgotten. It keeps the bytes of each field, the layout of each record, a hello frame, and the calls and replies of 30 seeded queries, whose summaries are packed by hand.

Keeping plans' bytes failed: their sets come in another order in each JVM. Only their layout is kept, as for findings. Packed sets of codes, lists of members, frames other than the hello, and Ratis's own messages have no kept bytes. No such test sees a changed meaning.

## The proof

[`experiments/rolling-upgrade`](../experiments/rolling-upgrade) raises a site's entries and checkpoint, segments, the replication log and identity, the ledger's entries and store, query rules, records, and one call each within a site, to a site, between gateways and to the ledger.
It inverts every boolean of a record and every digest, and takes digests every 2 s. The others change only their number, which this release refuses alike. The frames, `replication.v1` and `cluster.yaml` were not raised.

Each run had 11 nodes on one shared machine, and upgraded them with the new release's `halvern restart`. The clients kept the old command.

| Seed | Faults besides the upgrade | Acknowledged writes | Exact answers | Incomplete | Wrong |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 1,147 | 847 | 0 | 0 |
| 1 | 41 | 4,091 | 2,213 | 253 | 0 |
| 2 | 0 | 1,136 | 843 | 0 | 0 |
| 2 | 38 | 5,932 | 4,195 | 50 | 0 |

## The price

Under faults, old replicas had to copy a new sibling's checkpoint twice in seed 1. Each said that it could not read that format, and served again once it was upgraded. Until then its site had one replica fewer, so a site should be mixed for minutes and not for days.

New features wait for the last hospital. A site of one replica is missing while it restarts. Going back to the old release was not tried.

## The switch as 0.5.0 built it

The sketch kept the switch in memory. A group that restarted with one node down would then have gone back to the old formats, and so to the old bugs, for as long as that node stayed away.

| Where to keep it | Verdict |
| --- | --- |
| A file in each replica's folder | An emptied replica of five would not learn it while another was down. That needed a new field in the survey, and one more file to get right on a failing disk. |
| The format number of the group's own entries and checkpoints | Chosen. It travels with catch-up and backups, needs no new field, and makes 0.4.0 refuse the whole history. |

A group that only 0.5.0 founds has switched from the start, even if one of its nodes has never run.

The experiment now upgrades from the real 0.4.0, and its patch is gone. A model that had not written the code ran it against `7c4951c4`.

| Seed | Faults besides the upgrade | Acknowledged writes | Exact answers | Incomplete | Wrong |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 1,136 | 826 | 0 | 0 |
| 1 | 41 | 3,626 | 1,952 | 228 | 0 |
| 2, with withdrawals | 0 | 1,297 | 920 | 0 | 0 |
