# Calls between nodes: framed sockets, not gRPC

## The problem

The first version used gRPC, in the copy that Ratis ships. It worked, and the aim was about 1 ms of CPU at each site for a whole query.

On 60 sites of one replica with 100 million events, everyday queries run one at a time took 2.8 rounds, so about 170 calls. After some 2,000 queries
they still cost 521 ms of CPU each. Adding up each kind of thread over all site processes (from `/proc/PID/task/*/schedstat`; the machine was
heavily loaded, so read the proportions) showed where:

| at the sites | ms a query |
| --- | --- |
| the JIT compiler (C2) | 180 |
| the call's handler, which includes all matching | 129 |
| gRPC's network thread | 111 |

Carrying a call cost about as much as answering it, before counting the share of the compiler's work that was gRPC's.

The wrong guess had been that gRPC costs tens of microseconds a call. That is its cost in a hot process. A site is not one: it hears three calls a query,
HotSpot compiles a method fully only after about 5,000 uses, and each of 180 processes must find that out for itself. Between calls, other processes empty the CPU's caches. What a call
costs here is close to the *length of the code it passes through*.

## Options

`experiments/rpc-transport/run` starts four server processes of each kind and calls them all in turn: 600 bytes in, 200 out, answered from a second thread. The figures are
microseconds of server CPU a call, compiler included. One run, on 32 cores at a load average of about 200, so only the ratios mean anything.

| calls | gRPC | Netty with a length prefix | ours, virtual thread | ours, pooled thread | bare socket |
| --- | --- | --- | --- | --- | --- |
| 1 to 20 | 23,228 | 5,201 | 4,031 | 3,924 | 1,208 |
| 21 to 500 | 4,201 | 1,467 | 893 | 739 | 604 |
| 501 to 2,000 | 2,501 | 824 | 449 | 345 | 258 |
| 2,001 to 6,000 | 1,305 | 518 | 345 | 299 | 245 |

The bare socket has no call numbers, deadlines, cancellation or authentication. An earlier sketch of just that suggested a gain of ten times; the finished protocol gains four to seven.

Netty alone would have kept a library under the sockets, but the protocol above it (call numbers, deadlines, cancellation, liveness) has to be written either way, and it costs about twice as much a call.
Answering on the reading thread was cheaper still in the sketch (157 against 270 µs), and was rejected: one request of unknown cost would hold up the pings and
cancellations behind it, and hedging depends on those.

## The choice

Blocking JDK sockets, JDK TLS, one reading thread a connection, and a 13-byte frame header. Ratis already ran over our RPC, so no process starts gRPC or Netty any more.
Three things that gRPC had done for us needed care:

- **A sender must never block on a paused peer**, but a hand-off to a writer thread costs another wake-up. Each frame says how much its sender has read, so a caller writes for itself while
  under 16 KiB is unread, and queues otherwise.
- **A long message must not hold up a heartbeat.** It goes in 64 KiB frames, and short messages pass between them. A stream has a connection of its own, so TCP is its flow control. At first it was also a new one: at full size a helper began its share 60 ms after the asker at the median, and 270 ms at the 90th percentile. So a finished stream's connection is now kept for the next. Streams were later removed: once large replies went as notes of an ordinary call, nothing made one.
- **Deadlines** are swept by one thread that ticks each second, and is woken only by a call due sooner than that.

The price is a package of some 1,700 lines that is ours to keep right, a thread for each connection (some 190 at a gateway of a full network), and no interoperability, which calls between our own nodes never needed.
