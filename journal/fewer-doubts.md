# Fewer doubts, and fewer bytes for the page

This goes on from [searching-a-chain](searching-a-chain.md). [a-wide-querys-floor](a-wide-querys-floor.md) has the CPU.

## The problem

At full size the slowest hundredth of the mix is the page's request on whole code systems and long chains. Those sent 0.7 to 2.3 GB. Three things in that were not needed to decide anything:

- The last round, of exact times, was a fifth to a half of the bytes. Its patients were few, but the densest.
- Births were 120 MB of every wide request, even one with 4,000 members.
- An everyday request sent its first step twice, once as rows with local dates. It took 43 MB against its count's 15, and at full size its second round took 161 ms against 102.

## Method

`experiments/query-path/run`: 450,000 patients in 60 stores, scaled to 18 million. Bytes are exact. After each change the hashes of the answers were compared with those before. The later rows were run on half of the patients, so figures of different rows do not chain exactly.

## What each change gains

| Change | The page's request, MB from sites |
| --- | --- |
| **A shared cell keeps what is true in any order** | `between-counts` 1,422 to 1,031; `steps-60` 1,262 to 1,033; `long-negated-systems` 2,331 to 1,972. The count of `between-counts`: 888 to 772. |
| **Dated instants travel as steps.** It was measured with the row above, which everyday queries never reach. | Everyday 42.7 to 34.6; `common-labs` 126 to 82 |
| Births in two bytes, and a round later where few match | Everyday 35.4 to 32.5; adversarial 339 to 299 |
| A lead that negations narrow is priced so | `negation-years` 575 to 358, `lists-negated` 565 to 289. Their requests rose by 72 and 46, and they take a fourth round. |
| A doubt is settled within the span of its possible matches | `long-negated-systems` 1,965 to 1,735; `long-negated-windows` 1,380 to 1,227 |
| In a shared cell, the site with the rarest instants is the sure one | The last round of `steps-60`: 187 to 144 |
| Pieces carry their local dates | Adversarial requests take 2.6 rounds, not 2.9 |
| Stretches say whether they hold the rarest step | `count-seconds`: requests 228 to 111, replies 1,763 to 1,646. `needle` is 3% worse. |
| Plans of over 512 bytes are deflated | `WorkTest`'s requests are 5 to 28% smaller |

**Shared cells.** Where two sites shared a cell, nothing in it was sure, and every channel was put at every place. So five tests beside three diagnoses counted as eight tests, and a chronic patient's cell grew by the number of channels.
Now one site's instants are sure in their own order, unless something negated is in the cell, and then only those that guards count. The possible ones are laid out as steps, counted instants, steps: each guard needs its instants in one gap between steps, so a chain with one such guard counts each instant once.
`CrowdedCellsTest` was written for this, and passed 20,000 random chains.

**Dated instants.** [The last entry](the-pages-request.md#what-is-left) gave up on sending only the shifted rows. Sending all of them as three plain lists does as well, since an instant that is in two lists costs about a bit more. That made undated summaries pointless, and they were deleted.

**Births a round later** cost no round for pieces or for long chains. For blurred times they cost one, which at full size took 135 ms on average under load. They spare about 80 MB and 10 core-seconds, which we put at 140 ms. So that case is even in time, and was kept because it reveals fewer births.

## On the kept-back shapes

They ran once at the end, on 225,000 patients, and gave the answers of 0.3.0. The page's request sent 99 MB, where 0.3.0 sent 256. [Before these changes](the-pages-request.md#on-the-kept-back-shapes) that ratio was 0.51, and it is now 0.39.
A heavy one takes 3.7 rounds, where 0.3.0 took 3.2. So the aim of fewer rounds was missed.

## What failed

| Tried | Outcome |
| --- | --- |
| Cells a quarter of the size, to halve doubts twice | `long-negated-systems` fell by 12%, three shapes rose by 9 to 12%, and the rest moved by under 6%. We had blamed the edges of windows for doubts that came from shared cells. |
| Under attrition, reporting who holds the *early* rare steps, and matching at home (`early-holders.patch`) | It settled two patients in five in round 1, but they were the light ones: `steps-12` 648 to 519, `steps-30` 670 to 619, `steps-60` 1,033 to 1,024. The sites then read everyone else twice. |
| Marking the rarest step in the stretches of every shape | The mark costs a tenth of round 2. With a step that most visits have, it spared nothing: `negation-seconds` rose from 347 to 371 as a count. So it is sent only for a step with under a fifth of the piece's events. |

## Worked out, and not built

- *The site with most of a patient's events finishes the match.* It would have to be told the others' times, or at least each week of them. The threat model allows the weeks that matter, not every visit.
- *One site sends a birth, and the others a checksum.* Real sites disagree about some births in every range, and an exact answer would then rest on a hash.
- *Thinning inside a cell.* Repeats of one channel are 2 to 24% of a summary's instants, and those after a cell's eighth 0 to 19%. They are the cheapest ones, at a bit or two each. Most bits say when a visit was.
