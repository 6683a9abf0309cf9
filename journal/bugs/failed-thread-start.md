# A failed thread start, or a dead loop, left a node that said it served

**Found by** a model that reviewed the code, and showed the first case on a real cluster.

**How it showed.** After 3 s in which a site's leader could start no thread, no replica saved a write, and `status` said `serving`.

**Cause.** `Batcher` counted a sender before starting it, and `ExitOnOutOfMemoryError` does not cover a refused start. The RPC acceptor, connections, `Outbox` and the checkpointer had the same pattern. Schedules ended silently at their first `Error`, and loops such as the directory's follower at any exception.

**Fix.** `NodeThreads` owns all three. A refused start is repeated by a thread that exists already, so no caller sees it; after 30 s the process exits. A schedule logs a failure and goes on. The process exits when a vital loop fails, or when any thread, a library's too, dies of an `OutOfMemoryError`.

**Rejected.** Exiting at the first refusal: a machine's limit would end all its replicas together. Undoing the flag at each place is the same fix written six times.

**Cost.** One idle thread. A node now exits where it used to hang.

**Test.** `NodeThreadsTest`. It tests the owner, and not each of its callers.
