# The order of an admin's acts

**Problem.** An act was ordered by when a node got round to it. A request that timed out at a paused node could so overrule one that was sent later, and acknowledged. `Idempotency-Key` stops only a second copy of a request, and only while the ledger remembers the first.

The argument was written before the code.

## The rule

A sender first takes a *turn*: the ledger commits an entry, and the turn is that entry's sealed mark. Every copy of the request carries it. A request with no turn counts as that of its own entry.

Each act has *subjects* and an *effect*. A pin's subject is its snapshot, and its effect is "pinned, with this note". For each subject the ledger keeps the latest turn, its effect, and the latest turn with another effect. `ActOrder` refuses an act with 409 if:

1. its turn is of another epoch, or the ledger's log does not hold it;
2. an act with another effect on one of its subjects had that turn or a later one.

## Why it is safe

Let A be sent, and then B be sent and acknowledged. A took its turn before it was sent, and B took its own afterwards, or counts from its arrival. So in one log B's turn is higher.
If A is applied first, B's effect stands. Otherwise A meets B's record, and is refused unless it does just what B did.

If the ledger was rebuilt between the turns, or since, A is refused for its epoch. If it went back unnoticed to before A's turn, its log has another hash there. If it went back to between A's turn and B, it has lost B too, unless B is a withdrawal that a site hands back in. That ends all earlier turns.

**Withdrawals** are ordered by their ballots, so the rule is applied where a ballot is given out. Of two opposed acts, the earlier turn then has the lower ballot or none. Checking at the change instead would let a late undo overtake a withdrawal that is under way. [The argument for ballots](withdrawing-a-patient.md) is untouched.
An erasure beats every ballot, so it is checked again at its change. An acknowledged undo has left its record by then.
Their subjects are 4,096 groups of patients, by hash. A record for each patient would hold the log up for 100,000 writes.

**A forced expiry** has no subject. Its turn names the newest snapshot of that moment, and it spares that one and all later ones.

**Rolling upgrades.** A turn needs nothing new of the ledger, and 0.4.0 ignores the field. The rule, and the refusal of a bare request, start with the first entry of format 7.

## Options

| Option | Why not |
| --- | --- |
| A version that the sender reads, like a load's `generation` | A late copy that lands between the read and the act would get the *later* act refused. Taking a turn moves the counter, so the later act always wins. |
| A counter in the ledger's store | After a rollback that nobody notices, one number is given twice. Voiding turns at each restart would fail commands that now outlast one. |
| The turn as the withdrawal's ballot | A turn taken while the list is in doubt may be below a ballot that a silent site keeps. |
| The sender's clock, or a deadline | Nothing else rests on a clock. |
| Having clients take a new turn after a 409 | The retry would then overrule another admin's later act. |

## The price

One more round trip and ledger entry for each act. Of two opposed acts on one subject that overlap, the earlier may get 409, also when their patients only share a group.
