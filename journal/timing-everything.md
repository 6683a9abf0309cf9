# Timing every command and endpoint

`experiments/one-machine/sizes.py` times them all at a usual size and at ten times that, and checks the answers. [The benchmarks](../docs/benchmarks.md#every-command-and-endpoint) have the table. Its first run found these, which no test had:

| Found | Cause | Now |
| --- | --- | --- |
| `demo` failed after 150 s | The clients' step had set `HALVERN_TOKEN`, as their manual says to. The demo's own cluster refused it, and `up` waited out its limit | A new cluster and the demo use their own admin token, and `up` stops waiting once nodes refuse the token |
| 10 million OMOP rows took 118 s at a site with other events, and `--replace` 114 | [The first release's ids, segments that overlapped, and the compiler's thresholds](loading-in-parallel.md#on-an-idle-machine) | 57 and 69 s |
| 10 million events took 40 s the second time, and 18 the first | Repeats were compared on one thread | 21 s |
| 5 million concepts took 132 s | Two cache misses for each link, on the one thread that also parsed | 90 s |
| An ATLAS definition with 2,000 concepts got no answer, where 200 took 0.15 s | Below | Better, and not cured |

## Very large concept sets

Its 170,000 descendants become about 680,000 codes, since each has its `OMOP:` spelling, and a condition two qualifiers as well. A filter heavier than a quarter of a site's cache was dropped as soon as it was made, and so made again for every slice,
by several threads at once. On one busy machine, with heaps of 2 GB and a million patients:

| Change | A query |
| --- | --- |
| None | Not done in 20 s; half of a site's CPU was the collector's |
| Filters are kept by soft references, up to a far larger weight | 10 to 13 s |
| The vocabulary remembers where the codes that it has just read lie, and the plan's codec no longer asks `Class.isSealed`, a native call, for each record | 5 to 7 s, and 10 for the first |

At 512 MB the filters do not fit at all, at about 200 bytes a code, and the sites look silent. Nearly all of those codes are at no site. Dropping the ones that a site lacks before making filters should cure it, and was not built.

## Left as they are

Revoking a token takes 3 s, which is its lease. Exports and `verify` grow in line with the site, on one thread. Every command takes about a second to start, of which a profile gave 0.2 s to the parser's annotations and 0.1 to the default TLS context.
