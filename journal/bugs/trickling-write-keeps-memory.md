# A write that trickled in kept other large writes out

- **Found by** a model testing limits, by reading [the earlier fix](stalled-write-keeps-memory.md).
- **How it showed.** A sender that had sent much, and then a byte every second, kept its memory for as long as it went on.
- **Cause.** Only silence was limited.
- **Fix.** Past its first MiB, a body gets 503 once the replica has waited 10 s for its next 10 kB. The replica's own work does not count.
- **Cost.** A link of under 1 kB a second needs smaller writes.
- **Left.** A writer that means harm can keep just above that rate, or connect again. Revoke its token.
- **Test.** `FullMemoryTest.aLargeWriteThatTricklesSoonLeavesItsRoomToOthers`.
