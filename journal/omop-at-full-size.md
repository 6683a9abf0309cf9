# OMOP at full size

## The question

ATLAS definitions have run on at most 53 million rows at four sites of one machine. **Does realistic OMOP of three billion events or more fit the full-size machines, and what then sets the p99 of the library's definitions, as the page asks?** With 60 sites far more patients need a merge than with four, every site gets every concept set, and the summaries cross real links. One machine holds neither the data nor the links.

A second run asks: **do abridged plans remove the tail that the first run found, on the definitions that were kept back?** Their gain is in bytes to 60 sites, which four sites on one machine do not show.

## The runs

The machines are those of [the flat run](the-mix-at-full-size.md). Four million patients gave 3.16 billion events, with a vocabulary of 6 million concepts. Filling took 12 to 14 minutes. An event takes 11.9 bytes of columns in memory and 26.1 of disk. About 5,700 events were written each second. Each setting ran once.

| Definitions | Commit | An hour | Queries | p50, p90, p99 ms | Slowest | Refused | Requests, summaries: mean MB | Core-seconds, without the writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| For tuning, warming up | d07607fb | 10,000 | 223 | 312, 1,418, refused | | 3 | 86, 16 | 11.5 |
| For tuning, profiled | d07607fb | 20,000 | 500 | 395, 1,412, 7,181 | | 2 | 52, 18 | 9.8 |
| For tuning, warming up | 80fedbfb | 15,000 | 542 | 236, 576, 2,334 | 3,854 | none | 6.6, 12 | 5.0 |
| Kept back, five minutes | 80fedbfb | 20,000 | 1,667 | 208, 413, 947 | 1,676 | none | 5.1, 9.9 | 3.3 |

Eight answers of the second row and ten of the last were checked on 601 patients, and none was wrong.

**Do not read the last row as the whole library's p99.** The kept-back third happens to lack the widest definitions: its largest summaries are 230 MB, against 645 among the others. Each of its definitions was also asked four or five times, on warmer nodes. For the whole library the third row is the safer figure.

## What the first run showed

**We expected summaries to set the tail, as they do for flat events. It was the requests.** A plan goes to every site for every part, so a concept set of about a megabyte became 1 to 3 GB. Of the 18 slowest answers, ten had sent over 360 MB. Four sites on one machine had hidden that entirely. The cure, and the other changes between the two commits, are in [ATLAS at size](atlas-at-size.md). The runs do not tell their gains apart.

Next came definitions that read every visit, with 550 MB of exact times. Those are now the slowest, at about half the bytes.

Two of 126 generators gave up when a replica said that other loads filled its heap. They now wait and try again.

## Nine billion

It was not run. The largest site would need 25 GB of disk, which is all that these machines have free.
