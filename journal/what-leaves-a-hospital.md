# A pause and a veto stop what is under way

**The problem.** Both were checked once, when a request came or a reply was made. Behind a link of 10 Mbit/s, 12.5 MB of summaries left a hospital from 10 to 20 s after its pause. After a veto, five exports and a backup sent 318 MB. The same queue of replies had no charge and no way out, so three wide queries a second ended a replica of 512 MB in 35 s.

**The pause.**

| Option | Why not, or why |
| --- | --- |
| Check the pause again before each frame | The socket itself holds megabytes, and sends them whatever the replica does. |
| Mark each summary and list of totals, and drop those | The next kind of reply would lack the mark, and the socket's share stays. |
| **Reset every connection from a gateway** | Chosen. It is one rule for all methods, and `SO_LINGER` 0 empties the socket too. Handlers refuse the calls that come afterwards. It costs one new dial for each gateway, which gets nothing but pings from a paused replica anyway. |

**The veto** stays with its request (`HospitalVeto`). Each read of the body and the [last check](the-last-check.md) ask it again, and so does a load once its files are staged, and a write once its site has a leader (`WriteConsent`). A change of the file resets the connections whose last reply rests on a token that has gone. They are remembered by connection, since a route can end while its last megabytes are still in the socket.

**The queue.** A served call now lasts until its last message is written. So a cancellation or its deadline finds the reply and drops it, and `RpcCall.keepUntilSent` holds its charge until then. A long reply that has begun is broken off by a pong with a number of its own. Only a cancellation with a body allows that, so a gateway of 0.6.0 gets the rest of that one reply instead, and the protocol's version stays. The queue is still first come, first served, in two classes of size.

| Behind 10 Mbit/s | 0.6.0 | Now |
| --- | --- | --- |
| Sent from 10 to 20 s after a pause | 12.5 MB | 0.01 MB |
| Three wide queries a second | Out of heap after 30 to 35 s | 121 to 128 MB held, for 120 s |
| A small query, 20 s after the wide ones have ended | Out of time, or the site is missing | 0.2 s |

**What failed.** The caller first announced that it knew such pongs, in a frame after its hello. A test that plays a replica by hand read that frame for the call. Saying it in the cancellation needs no state at either end.

**What it leaves.** Bytes that have reached the hospital's proxy, or the peer's socket, have left. A write that was already proposed when the veto came may still be saved. The wide queries above still all run out of time together, since they share the link evenly.
