# A fork went unnoticed, and then cost the acknowledged writes

Found by a model testing 0.6.0.

## How it showed

Replicas that had given one entry different verdicts all went on answering, for up to a day. The daily comparison then rebuilt the minority, though that was the one replica with the 50 acknowledged events. If all replicas replayed an entry otherwise than they had served it, nothing ever noticed. A replica with the same number of patients in each range, in another order, passed the guard on ranks and named the wrong people.

## Cause

Marks and reports compared the log, and not what came of it. The guard hashed only counts.

## Fix

Each version carries a running hash of the verdicts of the replica that reported it, and a replica opens no version that its own contradicts. Each call of a query carries a hash of the patients' order. A replica that differs stands aside and keeps its data. [The design](../one-verdict-for-each-entry.md) has the options.

## Cost

A replica that differs now waits for an admin, where it used to be rebuilt. So does a ledger node. Two replicas that differ while the third is down both stand aside. A version is 10 bytes longer.

## Test

`ForkedReplicaTest`, `DigestsTest` and `RangeListsTest`.
