# A write that stopped arriving kept other large writes out for two minutes

- **Found by** a model testing limits, by reading.
- **How it showed.** A write's events are charged as they arrive. If its sender fell silent half-way, they stayed charged until the connection had been idle for 120 s, and other large writes at that replica got `short_of_memory`.
- **Fix.** A write of over 1 MiB, or of no stated length, gets 503 after 10 s without a byte.
- **Cost.** A sender that pauses for so long has to send it again. One that is only slow keeps its share, [unless it trickles](trickling-write-keeps-memory.md).
- **Test.** `FullMemoryTest.aLargeWriteThatStallsSoonLeavesItsRoomToOthers`.
