# Writing a large cohort

## The problem

[At full size](the-mix-at-full-size.md), seven of the eight slowest queries were waiting for one thread to write their rows. After the cohort was found, an export took 1.3 to 1.5 µs a row, index dates 0.75 and members 0.2.

The floor is the link. A row is 38 bytes as an index date and 20 in the zip file, so ten million take 1.3 and 0.7 s at 290 MB/s. An export's SHA-256 must run on one thread, at about 0.03 µs a row.

## The choice

- **Pieces of 64 KB of members are rendered on several cores, and sent in order.** They run as background work, so they give way to queries. Under 512 KB, one thread does it as before.
- **Each piece of an export is deflated by itself and flushed, so that the pieces join into one entry.** Commons Compress can add raw entries, but it copies the entry before it reads the stream, so sizes must be known first, and it has no Zip64 when streaming. We keep the JDK's writer, and give it a deflater that counts the pieces as its own.
- **The Java client no longer hashes every name of an index as it reads.** It makes that table at the first lookup by name.

We did not let each part render its own rows, on all gateways. Parts would then send text where they now send under half as many bytes, and the coordinator would hold it all.

## What it gave

| At full size, one run each | Before | After |
| --- | --- | --- |
| An export under the mix, µs a row | 1.3 to 1.5 | 0.5 to 0.7 |
| Index dates under the mix, to the Java client | 0.75 | 0.3 to 0.5 |
| 18 million rows to `curl` on an idle network: export; index dates | | 2.6 s; 2.9 s |

Idle, that is 0.15 µs a row, and index dates fill 232 MB/s of the link. **Under the mix it is three to four times slower.** [The causes](lists-under-load.md) are the quarter of the cores that background work gets, and for index dates the Java client. On one machine, [in turn with 0.3.0](../docs/benchmarks.md#on-one-machine), the export over HTTP is 4.3 times faster, index dates 3.1 and members 2.2. The command gains less, since it unpacks on one thread.
