# Why large lists are slow under load

**Two causes are found and a fix for each is built, but neither is in the product.** They came too late for 0.4.0, and are the patches in [`experiments/large-lists`](../experiments/large-lists).

## The problem

[At full size](the-mix-at-full-size.md), 14 of the 20 slowest queries were lists and exports, three to four times slower than on an idle network.

## The method

`Lists.java` asked for all of 5 million generated patients, at four sites with TLS. Two gateways of 8 cores took turns, one with `heavy-slices.patch` and one without. Times are in ms, from when the cohort was found to its last byte, and a cell has the last turns, since the first ones compile.
All shared 16 cores with other work, and the machine's load moved between 18 and 58. So the figures show causes, and are no claim of speed.

## Exports: the share for long work

An export costs about 1.2 µs of CPU a row beyond finding its cohort. [Background work](a-share-for-long-work.md) gets 2 of 8 cores once any query has waited in the last second, even if the other six are idle. That gives 0.6 µs a row, which is what the full size showed. One small query, asked over and over, reproduces it.

`heavy-slices.patch` renders the pieces as a heavy query's slices, which take whatever cores light queries leave.

| Both with the patched client | As background work | As heavy slices |
| --- | --- | --- |
| An export alone | 1,484, 1,528, 1,598 | 1,029, 1,019, 950 |
| Beside the small query | 3,419, 3,155, 3,193 | 1,064, 1,024, 1,048 |
| That query's median meanwhile | 35, 28, 26 | 43, 29, 36 |
| Index dates beside it | 1,161, 1,206, 1,054 | 1,051, 1,071, 1,151 |

So the small query is up to 10 ms slower, for under half as long. What wide queries pay is not measured: they would now queue with the export. Both gateways' tables had the same checksum once sorted.

## Members and index dates: the Java client

**We had blamed the load, but the idle figure was `curl`'s and the loaded one the Java client's.** With no other query, `curl` took index dates in 1.1 s, and the Java client in 2.2 to 2.9. The gateway's patch changes little here.

The JDK's stream asks for one delivery at a time, so we expect that decrypting and parsing take turns. The profile shows many wake-ups, of the selector and of a timer that each read sets and cancels. `NameList.add`, with its fence and its growing blocks, had a fifth of the samples.
`read-ahead.patch` takes in a few megabytes ahead, waits with no timer, and mends `NameList`. These three were not measured apart, and the two clients ran one after the other, not in turns.

| With no other query | The client now | Patched |
| --- | --- | --- |
| Members | 1,331, 1,516, 1,215 | 484, 482, 501 |
| Index dates | 2,558, 2,373, 2,199 | 1,268, 939, 919 |
| The client's CPU for those | 3,550, 3,230, 3,040 | 2,500, 1,600, 1,660 |

## The roofline

| ns a row | Bytes | A link of 290 MB/s | Now | With both patches |
| --- | --- | --- | --- | --- |
| Members | 15 | 52 | 270 | 100 |
| Index dates | 38 | 131 | 470 | 190 |
| An export beside a query | 20 | 69 | 640 | 210 |

**Even at the link's floor, 18 million index dates take 2.4 s, and their export 1.2 s.** To near a second, index dates need a denser form than JSON.

Most of an export's CPU is deflate, and no setting of zlib helps enough. On these rows, through Python, level 1 took 711 ns and gave 20 bytes, fixed codes 616 and 24.5, Huffman codes alone 471 and 27, and no compression 17 and 45. An encoder that knows the columns was not tried.

## Before the patches are taken

With both, the lint and the tests of the client, large replies, cohort exports and the architecture passed. They still need the whole suite and the fault runs, since the client's watch for a silent node is new; a test that fails without `heavy-slices.patch`; turns on an idle machine; and the mix at full size.
