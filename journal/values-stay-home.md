# Values stay at home

**Problem.** Summaries hold instants, and no values. "Creatinine rose by half" compares two values, in units that may differ, and must be exact: 1.2 is 0.3 above 0.9, which doubles deny.

## Where to compare

Sending values would find a rise between hospitals, but would give the gateway every result, and the merge a second kind of data. So the language demands one site.
`ITS VALUE` then depends only on events that lie beside its step. The planner turns it into a filter, and the rounds see a selector like any other. Even under NOT, a missing site cannot take a member away.

In a list beside other guards, the step is split into the events that pass and those that fail. Each such test doubles the step, which is why eight are the limit.

## How to compare

Trying every pair in a window is quadratic in a chronic patient. Only the window's most extreme value matters, so after twelve tries a tree of extremes is asked. For `=`, the values are sorted.
Doubles decide when they are further from the boundary than their error can be, and decimals decide the rest.
`CONVERTING` before a fixed threshold converts no values. The threshold is turned into one for the stored unit, and storage filters as it always did.

## Cost

Measured as [for sites](asking-about-sites.md#cost), against fixed thresholds on the same codes and windows:

| Form | Count | With attrition and breakdown |
| --- | --- | --- |
| `CONVERTING` | 1.14-1.20 | 1.07-1.20 |
| `COMPLETION OF`, against a guard that looks back | 0.96-1.06 | 0.92-1.02 |
| KDIGO's two rules | 0.92-1.34 | 1.48-**1.54** |
| A doubling after a drug | 1.23-1.42 | **1.53-1.69** |
| Two years of pulses for each pulse, against counting them | 0.31-0.42 | 0.36-0.43 |

**With attrition and breakdown, `ITS VALUE` misses the aim of 1.5**, and takes up to 2.2 times the CPU. A site works the filter out as many as three times: to list its holders, to match at home, and to summarize.
Keeping the passing instants for the length of a query should mend that, at a price in heap. It has not been tried.

## Mistakes

The random tests found a fault in the reference's `COMPLETION OF`, under `ALL WITHIN`, when no start was left. Its search is quadratic, so `verify` is slow on a chronic patient.
