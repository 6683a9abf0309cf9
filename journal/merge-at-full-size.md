# The merge at 18 million patients

## The problem

In one process with 600,000 patients the sites took two thirds of a query's CPU, so we expected the largest site to set the tail at full size.
The first run on 9 billion events (26 machines for the sites, 4 for the gateways, 8 cores each, 40 ms apart) gave everyday queries a median of 493 ms and a p99 of 2.2 s.
Logging each round showed the opposite of our guess. A round trip to all 129 lanes took 50 to 150 ms, of which the slowest site computed for a few tens. Between rounds the gateway took 200 to 500 ms.
The sites' machines were nearly idle. That log stayed: `LocalMerge` at level `debug`.

## What was found, and done

Runs of 25 to 50 s, everyday queries only, at 20,000 an hour with 5,000 writes a second. One run each, soon after a restart of the gateways, so the p99 is close to the slowest query.

| step | p50 / p99 ms | what the profile said |
| --- | --- | --- |
| as first built | 493 / 2,162, and again 525 / 2,542 | 26% of gateway CPU built rosters: each share scanned all 33 million directory entries, 200 to 450 ms of CPU. 13% translated presence into network numbers, on one core for each selector. |
| translation in parallel, huge pages | 533 / 1,940 | No clear gain. |
| a reverse directory (`Whereabouts`); shares get only their own rows; dense selectors are not translated but checked in the share | 648 / 2,817 | Rosters fell to 10 to 80 ms, yet the tail got worse: young collections of up to 220 ms while the heap grew into pages that the machine had never touched. |
| the same, with the heap committed at the start | 526 / 2,064 | Pauses under 30 ms. The profile is flat, and the four gateways are 45% busy on average. |

So a phase was made five times cheaper and the p99 did not move. The slowest queries all arrived within the same second or two: at 45% use, Poisson bursts of
queries that each want every gateway core queue behind one another. The merge costs about 2.5 core-seconds for an everyday query, and had 32 of the 240 cores.
The lesson is about layout more than code: **give gateways about a quarter of a network's cores.**

## Heavy queries made trouble for themselves

The widest shapes bring 100 to 350 MB to each gateway in one round. Pongs queued behind those bytes, so healthy replicas looked silent, and the middle call of a round
was sent three times. Shares were taken back from helpers that were still receiving them, so one gateway merged three at once. Both kinds of second attempt now wait in proportion to the bytes
of the round or share.

Plans whose windows are all under an hour spent two rounds on runs that span years, and learnt nothing. They now start at K = 256.

For chains of 12 to 60 common codes we tried summarizing only the first 4 or 8 steps at first, and a first K of 8. At 200,000 patients a 30-step chain sent 9.6 MB as it was,
and 8.9 to 10.8 MB in those four ways, so none was kept. Windows of years rule out almost nobody early. These shapes, and three whole code systems with a negation,
cost the gateways 40 to 150 core-seconds at full size, and remain the worst.

## Not tried

- Sites could decide their single-site patients in the first round, if they followed the directory. Those are about half of all patients, and would never reach a gateway.
- A shared patient's main site could do the merge, which would move it to where the idle cores are. It would also show one hospital another's instants, which the threat model rules out.
