# The Python writer hung after a fork, in a pool, and after a cancelled callback

- **Found by** a model testing the connectors of 0.6.0.
- **How it showed.** A `flush`, a pool's `map` or a `close` never returned.
- **Causes.** A forked child has no sending thread. `UnsavedEvents` could not be unpickled, which ends a pool's result thread. A callback's `CancelledError` is no `Exception`, and ended the sender.
- **Fixes.** A writer refuses to be used in another process. `UnsavedEvents` keeps its failures as its argument, and has a `repr` without the events. The sender outlives anything that a callback raises.
- **What lost.** Starting afresh in the child. A pool's workers exit without closing the writer, so their last events would go unsent without a word.
- **Tests.** `test_a_forked_writer_refuses_what_it_could_not_send`, `test_failures_can_pass_between_processes` and `test_a_callback_that_is_cancelled_stops_nothing`.
