# After an interrupt, the Python writer's flush returned too early

- **Found by** a model testing the connectors of 0.6.0.
- **How it showed.** A program went on after a `KeyboardInterrupt` in `add`. From then on `flush` and `close` returned before the last event was sent, and an ending program lost it.
- **Cause.** `add` queued an addition, counted it and charged its bytes in three steps. An interrupt between them left the counts apart for good.
- **Fix.** There are no counts. One queue has the unsettled additions, `add` ends with one append, and all else is read from that queue. The lock is taken directly, since `Condition.__enter__` is Python code that an interrupt can cut.
- **Cost.** None was seen.
- **Test.** `test_flush_waits_wherever_an_add_was_interrupted`, which interrupts at each line in turn.
