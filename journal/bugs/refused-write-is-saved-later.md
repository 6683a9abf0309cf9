# A write that got 409 was saved later, by its own delayed copy

- **Found by** a model testing 0.6.0. It came up twice by itself in a record of requests under faults.
- **How it showed.** A write timed out at a stalled replica, and got 409 at another. Once the conflicting event had a higher revision, the first copy saved the request's other events.
- **Cause.** Only a proposal's nonce was remembered, and each copy of a request drew its own. Loads and parts had the same gap. The Python writer also drew a new key for each round of retries.
- **Fix.** The log [remembers the request](../a-refusal-is-final.md), which also says what that costs.
- **Test.** `LateCopiesTest`, `RefusedRequestsTest`, `test_all_tries_of_a_request_have_one_key`, and the checker's `late-copies`.
