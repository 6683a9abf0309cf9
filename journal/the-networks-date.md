# The network's date

**Problem.** A snapshot's date fixes `TODAY`. It was the earlier of the leader's day and that of the node whose act was being audited, and it never fell. That failed in three ways. A snapshot that no audited act made kept an old date. The asker could be the leader itself, so one clock put the date ahead for good. And one slow clock held it back.

## The rule

The node that proposes an entry reads every node's clock (`NetworkClock`), and keeps each reading against its own monotonic clock. An entry that hands out a snapshot carries the time that most *machines* show, since a ledger node and the gateways beside it share one clock.
With no majority, or no second machine, the entry says that the day is in doubt, and its snapshot has no date. In a network of one machine, the nodes vote instead.

The date follows the vote both ways. When it falls, the ledger records that, and the earlier snapshots with a later date refuse `TODAY` for good.

## Why one wrong clock does no harm

A date needs more than half of at least two machines, so it needs two that agree, and one of them is right.

A fall spoils snapshots, so nothing but the clocks may cause one:

- The proposer polls again first, and waits for every clock in reach.
- The entry names the ledger's day from before that poll, and lowers no other. Otherwise a node that was paused over midnight with an entry in hand would take the new day back.
- The clocks must be over five minutes short of the ledger's day.
- A reading that took over 2 s is dropped, since the reader may have been paused.

Readings are renewed in the background, and at once if the proposer's clock was set or a gateway's query shows a new day.

## Options

| Option | Why not |
| --- | --- |
| Each call to the ledger carries its sender's time | It needs no poll. But a ledger that wakes from a pause finds old calls of many nodes, which would outvote its own right clock. |
| A vote for each node | One machine with a ledger node and two gateways would outvote two hospitals. |
| Holding the date to the ledger's age | The age stands still while the ledger is down. |
| Refusing `TODAY` only while a snapshot's date is in the future | It needs no record. But the snapshot would answer wrongly again once that day came. |

## The price, and the limits

The leader makes one small call to each node every 5 to 10 s. The first query after an election waits for one round trip. A day's first waits up to 1 s if a node is silent.
A network of one machine has one clock, and follows it. If most clocks are set back by a day, that looks like the mending of fast ones, and the snapshots with later dates need `AS OF` from then on.
