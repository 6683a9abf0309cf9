# Who is refused in a burst

**The question.** `usualTraffic` fails on most seeds, and at full size 148 of 400 queries at once were refused. Is admission at fault in either?
All figures are from the flow simulation. Nothing ran at full size. Options were tried on seeds 2 to 26, and the tables are of seeds from 101, on which the choice among them was made.
[`experiments/burst-refusals`](../experiments/burst-refusals) has every option.

## The failing seeds are not about admission

With all the changes of admission below, 40 seeds gave the same figures to the millisecond, and nothing was refused. The slow rounds of one traced seed were mostly a paused replica, whose call is repeated 75 to 90 ms into a round that takes 45. The others waited for an offer, or for the link.

| 40 seeds | Mean everyday p99, ms | Seeds that pass |
| --- | --- | --- |
| As it is | 327 | 9 |
| Repeating a light round's last twentieth after 5 ms, from spare hedges | 304 | 23 |

On the first 25 seeds 7 passed, 7 with unlimited hedges, and 14 with a fifth of the margin and a factor of 1.5.
We took none of these. A repeated call goes to a replica that lacks the query's plan and reads, and may be cold, and the model has no such cost. **So the test still holds by its seed.**

## A burst showed two faults

Only a gateway that has seen traffic refuses early, so `fourHundredAtOnce`, which starts fresh, did not show them.

- **A wide query that came first kept its place,** whatever it cost, while cheaper ones were refused. One that started within the last 750 ms is now judged with the queue. It is paid for, since it tells that the query had not yet ended.
- **Everyday queries were refused for looking wide.** All 37 that one setting refused had been guessed past the threshold of heavy, and 36 went within 620 ms. In another the network stood idle from 6 s on, with 30 wide ones refused. A query within three times the threshold must now be clearly hopeless.

Each cell sums 8 seeds of a burst that follows a minute of usual traffic. *Late* refusals came after more than 1 s.

| | Usual costs: wide refused of 674; late | Measured costs: everyday refused of 2,526; their p99 | Wide refused; late | Two gateways, costly: everyday refused of 627 |
| --- | --- | --- | --- | --- |
| Before | 221; 4 | 41; 7,385 | 476; 15 | 28 |
| Judging those that came first | 253; 3 | 38; 6,093 | 500; 0 | 11 |
| Sparing those near the threshold | 102; 41 | 18; 7,614 | 396; 118 | 28 |
| **Both** | 93; 21 | 8; 6,686 | 366; 65 | 14 |
| Only: heavy ones take no places from light ones | 224; 2 | 38; 6,996 | 470; 12 | 28 |
| Only: a light one's places are the parts that it can get | 215; 4 | 40; 7,142 | 469; 18 | 28 |
| All four | 104; 32 | 6; 6,894 | 371; 70 | 12 |
| And ranking from arrival | 95; 23 | 6; 6,703 | 366; 65 | 12 |

**The price is more late refusals.** And everyday queries are still refused: with the costly mix 116 of 2,526, where it was 209. Their merges alone then nearly fill the gateways until the limit, as [at full size](behind-wide-queries.md).
Steady traffic gains nothing: 23 and now 24 wide ones of 982 were refused at 70,000 an hour with measured costs, and 38 and 40 of 583 at 40,000 with costly ones.

## A wrong guess

`Capacity` learns too low a pace, since a tick with a backlog is partly idle. Weighing ticks by their work took 146 wide refusals to 115 at usual costs. But with two gateways it overshot, and late refusals went from 45 to 155.
