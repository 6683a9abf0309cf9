# Plans, strategies and what a site may keep to itself

[cheaper-summaries](cheaper-summaries.md) goes on from here. This replaces the design of [summary-algebra](summary-algebra.md), [summary-rounds](summary-rounds.md) and [claims-and-leaders](claims-and-leaders.md).

## The problem

On shapes that 420f50c had not been tuned to, wide queries sent 450 MB on average and up to 4.1 GB, took three quarters of the CPU, and set a p99 of 4.8 s.
Its summary was K runs cut at the widest gaps. A run says nothing sure of its inside, and K knows nothing of the pattern, so doubt was settled by sending everything.
Requests also named windows that ended within a second of another hospital's event.

## Three prototypes

They are in `experiments/query-prototypes`. On 42 shapes and data that none had seen, in one process, scaled to 18 million patients:

| MB both ways; core-seconds | Everyday | Heavy | Adversarial | Largest query |
| --- | --- | --- | --- | --- |
| 420f50c | 20; 1.4 | 737; 64 | 822; 41 | 5,507; 431 |
| Runs | 11; 1.7 | 113; 19 | 293; 19 | 846; 87 |
| Grid, without its standing map | 6; 2.3 | 150; 15 | 408; 15 | 2,790; 77 |

The third, Columns, ran everyday queries in two rounds at a quarter of 420f50c's matching CPU. None of them had tails, corrections, missing sites, attrition, index dates or spans.
What failed in them: a silent largest holder (the other sites hold 43% of the moments, which then travel twice); an exact cut for middle steps; one fixed mask of 64 cells (seven times the instants).
Grid's map of who was where in which week halves the bytes, but gateways would keep and sites would learn more than any query shows them.

We took Runs' protocol and Columns' evaluator: sorted keys, with a batch of patients in one sweep. Runs' depth-first matcher knows only chains, and Grid needs the Vector API and one sorted run
of moments for each fragment, which live writes break. One evaluator of general operators serves sites, the merge, blurred times and ATLAS definitions.
**The price is that a sweep does not stop at a first match.** On shapes that nearly everyone matches, round 1 costs 12 to 45 core-seconds, where Runs took 2 to 15.

## Method

`experiments/query-path`: 900,000 patients on 60 real stores, one query of each of the benchmark's 40 wide shapes, scaled to 18 million.
Bytes and instants are exact. CPU is thread time on a shared machine at a load of 40 to 70 on 32 cores; the same code varied by 20%, and a run at a load of 15 was no faster.

## What each idea gains

Means by the shapes' weights, with one idea left out. CPU differences here are within the noise.

| Without | Heavy: MB both ways | Million exact + coarse times | Adversarial: MB | Million times |
| --- | --- | --- | --- | --- |
| Nothing | 223 | 25 + 34 | 288 | 44 + 61 |
| Witnesses | 318 | 49 + 47 | 415 | 79 + 78 |
| Leads | 394 | 58 + 60 | 343 | 53 + 83 |
| Blurred times | 312 | 69 + 8 | 304 | 51 + 55 |
| Pieces and stretches | 261 | 42 + 27 | 561 | 132 + 7 |

What settles the patients who have a part at several sites and hold every required selector:

| % | At home | Witness | Lead | Stretches or blurred times | Exact times at once | Exact times after a doubt |
| --- | --- | --- | --- | --- | --- | --- |
| Heavy | 16 | 6 | 13 | 53 | 5 | 7 |
| Adversarial | 2 | 17 | 10 | 54 | 7 | 10 |

So 89% and 83% need no request for exact times after the lead. An everyday query asks for exact times at once, since a coarse round would cost more than it saves.

Single changes, as they were made:

| Change | Shape | MB from sites | Core-seconds |
| --- | --- | --- | --- |
| Lead a long chain with its rarest quarter or half of steps | `steps-60` | 1,224 to 569 | 139 to 38 |
| | `dense-chain` | 849 to 540 | 85 to 35 |
| Stretches in Golomb codes, and a reach that counts a guard's window once | `count-hours` | 1,583 to 1,017 | the same |
| Blurred entries in bits | `count-years` | 1,230 to 924 | the merge 38 to 45 or more |
| For an index, only up to the site's own earliest match | `list-to-list` | 2,541 to 717 | 95 to 89 |
| | `negations-differ` | 4,500 to 1,231 | 136 to 128 |
| A first look at the start of each history, where most match | `most-patients` | the same | 22 to 14 |
| | `three-systems`, `list-to-list` | the same | no better |
| No matching at home where a sample shows that it settles nobody | `gap-systems` | the same | 87 to 63 |

## Wrong guesses

- **That the strategy could be priced from mean densities.** Dense patients have both the most places and the most to send, so a focus covers far more than the means say, and `dense-chain` took a lead that cost 350 MB of requests.
  Sites now measure each way on a sample. Running every shape in every way (`-Drivals`) also showed that CPU hardly depends on the way: an exact instant costs about 30 ns end to end, and coarse ways pay that back in a second evaluation or a second read. They buy bytes and privacy, not time.
- **That a round has one price.** With 0.5 core-seconds a round, a network of 100,000 patients always took exact times, and sent 1.4 to 2.2 times what 420f50c did. The price now grows with the network.
- **That matching at home should be skipped unless it spares a fifth of a site's summaries.** One site's match also spares the other sites' parts, so `steps-12` rose from 529 to 712 MB. The threshold is 3%.
- **That prefixes and suffixes around one step would often decide.** In 37 shapes run every way, that lead was never the cheapest. Where windows are short, pieces and stretches do the same work; where they are long, a prefix's earliest and latest end say too little.
  It is kept for dense chains with open gaps, where it is the only way whose size does not grow with the events.
- **That a site's earliest match bounds every later step.** Not if the first step is itself a sequence. Found by reading, not by the random tests.

## Checks

Random queries run under random strategies against the reference, for members, attrition, index dates and missing sites. Eight faults were planted, one in each reduction or proof. The random tests caught seven. The eighth, a negated event between two runs of interleaved weeks, now has a test of its own.

Two faults lay beyond those tests' tiny histories. The history checker ended all three replicas of a site with one 1 KB query, since results under 32,768 rows were kept for every operator without a bound.
A second reading found a wrong attrition beside a dense patient: a large leaf was read again for fewer patients, so a negation was lost. `DenseHistoriesTest` holds that size now.

## Where it loses

- **Counts over whole code systems** (`between-counts`, `count-years`, `count-hours`), `mixed-scales` and `all-within` send 0.9 to 1.4 GB. Nearly every visit of every shared patient can matter: 400 million visits, at 12 bits or more each.
  Runs' quotas ("some site must hold its share of the count") cut `count-hours` 4.7 times and are the next thing to build.
- **A middle step is never thinned**, so a dense patient's summary of one is linear in the events, unless a match at home or a lead settles it.
- **Attrition over a long chain** needs every prefix's count, so no skeleton applies: `steps-60` costs 7 times its count. Splitting the stages into groups was worked out to save under 40%, and was not built.
- **Two sites' events in one blurred cell have no order.** A birth recorded at each site is such a pair, which sends half of `gap-any`'s patients to a third round.
- The profile is flat: reading 23%, evaluating at sites 20%, encoding 13%, the merge 35%, and no method over 7%. The floor is about 3 core-seconds for the harsh shapes, which take 50 to 130.
