# Notes on silent feeds and lacking codes

## The problem

`LAST drug AND NOT lab WITHIN 90 DAYS AFTER IT` counted every patient of a site whose lab feed had stopped. A site that used its own code for a test added nobody. Both answers followed every rule.
The only note was for a site whose latest event was old. One stray death removed it, and a `counts` token never got it.

A note must be rare enough to be read, cost a query next to nothing, and tell a `counts` token nothing of one patient.

## Where the months are summed

| Option | Outcome |
| --- | --- |
| Probe the sites with each query | Exact on the snapshot, but it reads every row of the codes. Not built. |
| Send gateways each code's months | 300 sites with 200,000 codes and decades of months do not fit. Not built. |
| Keep only the exceptions at the gateway | A list cannot be judged from them: one code's gap may be another's excess. Not built. |
| **Sites sum by month and send a few numbers a code. Gateways keep a table of the commonest codes** | Chosen. |

The price is that these notes go by the latest totals, and not by the snapshot. On a network of up to a million rows, an answer waits for fresh totals, so that a query just after a load is right.
All such waits share an allowance of a hundredth of the time, or steady writes would slow every query. Missing tags and mixed units stay probes, since sites answer those from their dictionaries.

## Thresholds

`experiments/note-thresholds/rates.py` tries each rule on clean data. A cell is the percentage of codes with 20 patients that get a note, and then the percentage of events that those codes have. The second matters more, since people ask about common codes.
The OMOP data has 20,000 invented patients, and like GiBleed and Synthea is dealt over six sites. `generate` made 12,000 patients at 12 sites. In the last column one site was cut off for the last year, so there higher is better.

| A silent feed: 20 events were due | OMOP | `generate` | GiBleed | Synthea 27 | `generate`, cut off |
| --- | --- | --- | --- | --- | --- |
| Codes | 43343 | 10333 | 335 | 37 | 10191 |
| At the median of the months with events | 78.48, 78.3 | 89.15, 15.5 | 57.91, 20.7 | 56.76, 17.5 | 91.61, 92.0 |
| At the mean of all months | 20.09, 49.5 | 59.91, 6.9 | 8.36, 13.7 | 5.41, 0.5 | 61.21, 81.3 |
| The same, and 20 were seen | 4.18, 46.9 | 0.85, 0.3 | 6.57, 13.7 | 0.00, 0.0 | 2.96, 74.8 |
| The same, and 20 patients | 3.31, 46.3 | 0.01, 0.0 | 6.57, 13.7 | 0.00, 0.0 | 2.10, 74.2 |
| At the rate of the last 12 months | 0.48, 21.1 | 0.31, 0.1 | 0.00, 0.0 | 0.00, 0.0 | 3.76, 77.4 |
| At the rate of the last 6 | 0.16, 17.3 | 0.12, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 2.26, 74.0 |
| The same, and under a quarter came | 0.09, 1.0 | 0.12, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 2.26, 74.0 |
| Under a tenth came | 0.07, 0.1 | 0.12, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 2.26, 74.0 |
| The same, and 10 patients ever | 0.01, 0.0 | 0.01, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 2.12, 73.7 |
| **Under a tenth came, and 20 patient-months were seen** | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 1.54, 72.0 |

| For a `counts` token: months in a row with a crowd | OMOP | `generate` | GiBleed | Synthea 27 | `generate`, cut off |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.60, 30.3 | 0.26, 8.8 | 0.90, 5.9 | 0.00, 0.0 | 0.52, 64.6 |
| 3 | 0.04, 2.9 | 0.03, 1.4 | 0.00, 0.0 | 0.00, 0.0 | 0.36, 61.0 |
| 4 | 0.01, 1.4 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.36, 61.0 |
| **6** | 0.00, 0.5 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.36, 61.0 |

| A lacking code | OMOP | `generate` | GiBleed | Synthea 27 | `generate`, cut off |
| --- | --- | --- | --- | --- | --- |
| **Under a tenth of 20 or more** | 0.05, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 |
| Of 50 or more | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 |
| At the median rate | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 |
| `counts`: under the crowd k, with 20 predicted | 7.59, 7.3 | 1.13, 1.5 | 3.88, 0.6 | 0.00, 0.0 | 1.03, 1.4 |
| With k + 4√k predicted | 2.84, 3.3 | 0.00, 0.0 | 0.30, 0.1 | 0.00, 0.0 | 0.00, 0.0 |
| **The same at the median rate** | 0.78, 1.0 | 0.00, 0.0 | 0.30, 0.1 | 0.00, 0.0 | 0.00, 0.0 |
| With 10k predicted | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 | 0.00, 0.0 |

The quietest rules for a lacking code miss plain cases: at 10k or 50, a site with none where 40 were predicted, and at the median rate, a code that only a few sites send.

## Wrong guesses

- **The median month as the rate.** A code with one event every other year has a median of one a month. That rule noted 89% of `generate`'s codes.
- **That clean data ends sharply.** The OMOP data fades over five years, so each site's last steady month is chance. The fall itself must be sharp.
- **That 10 patients were guard enough.** In the running product, Synthea's 27 patients put a note on every query, since one visit gives 40 events. The script had tried codes, but not whole sites.
- **The same for `counts` tokens.** All 600 queries on the OMOP data said that a site had stopped. The sharp fall is now judged there too, with months of few patients counted as empty, so that no one patient's events can undo a note.
- **One median for a whole site.** Decades of births and old diagnoses make the median month nearly empty, and a stray death steady. A site goes by its 11 fullest months.
- **That dates after today are a fault.** All 169 queries on MIMIC had the note. It is left out where most events are in the future.

In the end the product was asked `LAST code AND AGE >= 0` of the 300 commonest codes and 300 others. On the OMOP data, 1 of 600 exact answers had a note, and 2 of 600 blurred ones. GiBleed's 335 had none.

## A `counts` token

The secret number is the gateway's, so a site sends the last month for each crowd from 11 to 21. A site's count under the crowd reads as none: "under a tenth of 40" would have told three patients from four.
Codes are never added up, since a list could then be tuned until one patient tips it. Rare codes do not count towards the limit on work either, or that limit would tell whether one is stored.

## Births

To see that a site has shifted its dates, someone must compare two sites' births. A query in the background would read them with no audit entry. So each site sends four bits of a hash for the 4,096 patients with the lowest hashes.
One bit would reveal less, but finds only half of the differences, and 30 shared patients would then often not be enough.

## Cost

Measured on a shared machine at a load of 30 to 60, with `TrendScale.java`, for a site of 5.7 million events and 212,000 codes.

| What | Cost |
| --- | --- |
| The site's trends | 4.8 MB for the 123,000 codes with three patients or more, beside 5.5 MB for its codes |
| Listing both | 3.9 s of a core, every four minutes at most. As two passes it took 4.9 s, of which the codes alone took 1.8 |
| The gateway's table, with 4 GB of heap | 135 MiB and 5 s for 60 sites; 147 MiB and 12 s for 300 |
| One answer's notes, for 3 or 50 codes | 0.03 to 0.3 ms at 60 sites; 0.07 to 0.7 ms at 300 |
| For a list of the 10,000 commonest codes | 12 to 20 ms. A blurred one took 69 ms when each code was worded by itself |

## A fading feed, for a blurred token

A test failed in some runs only. Its feed had 60, 30, 13 and 7 patients a month. With a secret number of 11 to 13, the fourth month counts as empty, and the feed looked cut off. So a feed that lost a third in each of its last two crowded months now counts as fading. The test has 40 such codes, so that no lucky secret can hide this again.
