# Making a 409 hold for every copy of the request

A feed times out at one replica, sends the same write to another, and gets 409. It raises the conflicting event's revision, as the refusal advises. The first copy then gets its turn, its lower revision no longer conflicts, and all of its other events are saved. Nobody is told. [An earlier guard](batching-writes.md) knew the trap, but drew its nonce anew for each HTTP request, so it stopped only a proposal that was logged twice.

## What is remembered

All copies of a request share a number: a hash of its `Idempotency-Key`, or of its content if it has none. The site's log keeps the numbers that it has refused.

| Option | Verdict |
| --- | --- |
| Drop a write whose client has hung up | It narrows the gap and does not close it. A paused replica sees the hang-up only after the request. |
| Hash the key and the content together | A load's body is made anew for each try, and nothing promises the same bytes. So the key alone counts. |
| Hash a keyless write's bytes | A retry by another process may order its JSON otherwise. The sum of the events' hashes was there already, for parts. |
| Remember the refusal's text | It names an event, and would take twenty times the room. A copy is judged again instead, and gets the general text only if the conflict has gone. |

## When it is remembered

My first plan was one step at the route: after any 409, log "refuse this number". It has a race. The conflict can end, and the late copy can be saved, between the verdict and that entry. So a write is remembered by the entry that refuses it.

Two cases do not fit that.

- **A conflict while parts wait is not final.** The proposer logs the ledger's decisions and tries again. If the first verdict were remembered, the request would refuse itself. So the second try says that it is the last.
- **A load is mostly refused before it reaches the log,** while it is compared. It does get an entry of its own, which names the position at which the comparison began. The log keeps where the last 4,096 loads counted. If a copy has counted since, the answer is 503, and the next try finds a repeat. A stop (400) depends on what is stored too, so one with a key is remembered as well.

## For how long

The promise is a day, and no wall clock may decide it: one replica whose clock jumps a year would empty the table. The leader watches ten minutes on its monotonic clock, and then logs the end of that period by its number. A change of leader loses part of a period, which only lengthens the memory. An idle table logs nothing.

Keeping a number for as long as there is room would need no clock. But a keyless request would then stay refused for good, also when it is sent on purpose a week after its conflict was mended.

The table holds a million numbers, in sorted arrays of 8 bytes each. Past that a conflict cannot be made final, so it must not get 409. A 503 would make every client retry for a minute, and would hold up the good events of a gathering writer. It gets 413, which promises nothing about earlier copies.

## The price

- A keyless request stays refused for a day, even once its conflict is mended. The refusal says to give a key.
- A refused load takes one more log entry. A keyless one is hashed as it is read.
- Until all of a site's replicas run 0.7.0, nothing is remembered.
- A refusal is not reported to the ledger. So a restore from a backup forgets the later ones.
