# Asking about sites

**Problem.** The merge pools every site's instants, and forgets where each came from. `ELSEWHERE`, `AT THE SAME SITE` and `SITES OF` need to know, and other queries must not pay for that.

## Options

Only the last was built.

| Option | Cost |
| --- | --- |
| Write the guard out for each site, with `AT` | The plan grows with the network: 60 branches for 60 sites. |
| Evaluate the pattern once for each site's summary | A second way through the merge, which still needs a count across sites. |
| Label each instant with its sender | One column, in the channels that need it. |

`IN THE SAME VISIT` already matched instants by a label, so sites use that column. The gateway knows who sent a summary, so the label takes no bytes.
`SITES OF` slides a window over the labelled instants. `AT` needs nothing in the merge: each site reads it as its events, or as none.

`bySite` asks each site which members have any live event. Its directory of patients would be cheaper, but that keeps those whose events were all retracted.
`NOT ... AT THE SAME SITE` could give certain members while a site is missing. It is treated like any other NOT, so its bounds are true, and wider than they need be.

## Cost

`experiments/form-costs/turn` asks each form in turn with the nearest query that lacks it. It ran three times on 32 virtual cores that did nothing else, with 20 sites and 200,000 patients.
The aim was at most 1.5 times as long. These are the least and greatest of the three ratios of medians. A run gives each pair only 1.2 s, so they are rough.

| Form | Count | With attrition and breakdown |
| --- | --- | --- |
| `AT` | 0.82-0.95 | 0.71-0.81 |
| `sites`, two of them | 0.54-0.70 | 0.52-0.58 |
| `bySite` | 1.04-1.25 | 1.01-1.09 |
| `ELSEWHERE`, three queries | 0.86-1.28 | 0.90-1.13 |
| `AT THE SAME SITE`, two queries | 1.03-1.30 | 1.04-1.19 |
| `SITES OF` | 1.31-1.43 | 1.13-1.27 |

A count with `SITES OF` takes 1.6 to 1.7 times the CPU. One site can settle a member of the plain count, but never one of this.

## Mistakes

- A visit's hash was taken to have 63 bits. It has 64, and a test ran out of memory.
- The ledger refused a gateway's audit entry that named sites, which until then had no reason to.
- The history checker sent `AT` with a token that lacked the role, and took the refusal for a fault.
