# A way out of each wait

**Problem.** After a power cut, one hospital that stayed down emptied every answer and stopped every issued token. [No rule can end that wait safely](who-vouches-for-the-ledger.md), and the only consent on offer retired the hospital for good.
These arguments were written before the code.

## Consent without a retirement

`stop-waiting --lose-withdrawals` is an audited entry. From then on the ledger *uses* its withdrawals and tokens, but is no *surer* of them.

| Danger | Guard |
| --- | --- |
| A write is given up. | No site is confirmed. The silent one stays missing, and may know anyone. |
| Replicas become unbroken, and a later restart or rebuild skips the last keeper. | Standings still say that the ledger is unsure. So the next restart waits again, and needs a new consent. |
| A late copy of the request ends a later wait. | It needs a turn from after the last restart, and a rebuild ends all turns. |
| A forgotten undo has a higher ballot than a new withdrawal, and wins when its keeper returns. | Ballots jump, by 2^20 and to at least 1,024 times the clock's milliseconds. The clock matters only if the forgotten history had a jump too. |
| The silent node returns, and proves a loss. | The consent is void at once, and cannot be given. The way out is then a rebuild, after which it can. |
| The silent site is then retired, and its copy discarded unasked. | `retire-site` and `accept-loss` still ask for their own consent. |

What the admin accepts: if disks did go back, withdrawn patients and revoked tokens return until the silent node does. [Definitions still wait](bugs/consent-repeats-a-definition.md).

## New tokens need no consent

A token that was first created since the last restart has no forgotten revocation, since the ledger has lost nothing since. Its request must have a turn from after that restart, or it could be the late copy of one whose token was revoked. Creating a stored token again does not make it new.
A ledger in doubt gives a node that asks for it a *partial* list of those tokens. The node keeps it apart, on the usual lease: it is never saved, makes the node no witness, and says nothing of any other token or person. A node of 0.4.0 does not ask, and is refused as before.

## A ledger that cannot elect

It can commit no consent. Its way out is to start the silent ledger node, on an empty folder if need be, after which the most advanced log leads. That loses entries only if the restarted node's disk went back too, and sites that know them then prove the loss. `status` now says so.
Sending `rebuild/allow` without a rebuild works too, but it also skips the floor of the sites that *are* heard, so we do not advise it.

## A replaced replica

The ledger's record of a site's replicas changed only with a write. A report that gains nothing now replaces it too, if its seats are one list, and its log ends no earlier than that of the report on record.
A ledger that has this entry has every earlier one, and so every mark for which the replaced replica counted. Later marks are told to the new seats. A ledger that lacks the entry has the longer record, and waits as before. A late copy loses by its log's end.
