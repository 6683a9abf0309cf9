# A gateway whose disk hung answered nobody

- **Found by** a model testing disks and slow readers.
- **How it showed.** With its volume frozen and writes at two sites, a gateway of two cores gave no reply, whatever `timeoutMs` said.
- **Cause.** Each site's totals were saved on a virtual thread. A file call holds its carrier, and there are only as many carriers as cores.
- **Fix.** The saving runs on a platform thread. The eight places for fetches bound how many can hang.
- **Cost.** A thread for each save; not timed. While the disk hangs, totals grow old.
- **Test.** `GatewayDiskTest`. Named pipes stand in for the hung disk, so it needs no root.
