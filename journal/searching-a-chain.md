# Searching a chain, and asking less of the longest queries

The method is that of [the-pages-request](the-pages-request.md). The shapes `long-*` are in `experiments/query-path/long-shapes.txt`. We wrote them from two phrases in a report on the slowest queries: a chain of 60 steps over whole code systems, and a negation at every step.

## The problem

After dates were read as keys, `long-systems-60` still took 4,716 core-seconds as the page's request, and 605 as a count. It reads only four selectors. The time went into sweeps:

- A sweep touches every instant of a step, so 60 steps over four selectors touch each key 15 times.
- With attrition each stage's last step is thinned and so has operators of its own, which doubles that.
- The index takes another pass, backwards, and blurred times take every pass twice.

Reading a key takes about 7 ns, and the floor is one read of each: some 20 core-seconds a round. No faster sweep could come near that.

## The search

Every constraint of a plain chain has one form: if this step is at t, that one must be at f(t) or later, where f never falls. So of two matches, the earlier at each step is a match too, and there is one least match.
`ChainSearch` finds it with a cursor for each step and guard. A constraint that fails moves one step forwards, and the search goes on from there. No cursor moves back, so the worst case is still linear.

Conditions are added one at a time, for all patients of a batch. That keeps the lazy reads of the sweeps, and gives the stages of attrition on the way. The least match has the earliest start, which is the index.

| Core-seconds | Count: sweeps | Search | Page: sweeps | Search |
| --- | --- | --- | --- | --- |
| `long-systems-60` | 605 | 174 | 4,716 | 307 |
| `long-systems-open` | 344 | 152 | 1,466 | 189 |
| `long-negated-codes` | 431 | 261 | 672 | 209 |
| `long-negated-systems` | 286 | 296 | 661 | 347 |
| `long-negated-windows` | 114 | 157 | 243 | 197 |
| `steps-60` | 48 | 59 | 659 | 299 |
| Heavy, mean | 27.6 | 27.4 | 68 | 52 |
| Everyday, mean | 2.8 | 2.6 | 5.6 | 5.3 |

**On short chains it gains nothing.** We had expected it to, since most patients match early. But a step of the search mispredicts where a sweep does not, and those queries spend their time on reading and sending.

The sweeps stay as the meaning of a pattern. They serve ORs of sequences, leads, and a patient whose selectors do not all fit in the heap at once.

We first planned to keep the forward sweeps and trace the index back from the earliest end. That would have spared only the backward pass, and was not built.

## Bytes

With the search, the longest queries are bound by what they send. These figures are after [the fitted codes](fitted-codes.md). Changes in CPU were within the noise, unless given.

| Change | Shape, as the page's request | MB from sites |
| --- | --- | --- |
| The first stages of a long chain first, and the rest only for those who meet them | `steps-60` | 1,850 to 1,280; 399 to 277 core-seconds |
| | `steps-30` | 944 to 844; 253 to 159 |
| A site stops at its own earliest match, in blurred summaries and with attrition too | `three-systems` | 1,507 to 816 |
| | `list-to-list` | 852 to 438 |
| | `long-negated-codes` | 1,456 to 1,064 |
| Stages share the channels of their pieces where nothing is negated | `dense-chain` | 931 to 599; 221 to 70 |
| An index in doubt is settled in the weeks from the first possible start to the first sure end | `gap-any` | 1,744 to 1,512 |
| A doubt about the last step is settled around its possible ends, with attrition too | `between-counts` | 2,552 to 1,433 |
| | `gap-any` | 1,512 to 1,092 |
| A step with `AGE` is blurred, and only the births stay exact | `aged-washout` | 4,404 to 1,045 |
| Each branch of an `OR` of sequences has its own unit under attrition too | `or-inside` | 7,993 to 1,625 |
| A unit that only makes members certain is left alone while every site answers | `count-any-weeks` | 2,041 to 1,169 |

The last three were measured on 90,000 patients in three zones.

The first two take a fourth round where there were three, as their counts already do.

## Wrong guesses

- **That two turns always pay for a long chain.** Where the first steps are whole code systems, nearly every dense patient meets them and sends them twice: `long-systems-open` rose from 1,453 MB to 2,194. Now one of the first steps must be rare.
  An earlier trial with three turns had taken up to nine rounds. With two, the doubts of the first turn are settled beside the second, and four rounds do.
- **That the last round is small because few patients are in doubt.** They are the densest: in `between-counts`, 8% of the patients sent 64% of the bytes.
- **That stopping at a site's own match would help counts with long negated chains.** The prices never choose it for them.
- **That blurring `AGE` could only help.** `atlas-wide` rose from 700 MB to 943. Its `"*" BEYOND 365 DAYS BEFORE IT` is met by the birth, which every site records, and nothing in a shared cell was sure.
  Now one instant is sure where all in the cell are of one channel, and it sends 600 MB. Its count takes a fourth round that it did not take before.

## What is left

- `long-negated-systems` sends 2.3 GB as the page's request, and 1.2 as a count. Five patients in six are not members, and proving that takes all of their visits.
- A witness of a chain with more than three steps covers its whole earliest match. It is dropped if that is over 194 days long.
- Where a site has no match of its own, it sends everything, though another site's match has already bounded the index. Telling it that bound would cost a round.
