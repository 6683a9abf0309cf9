# A gateway's metrics gave away one patient's date and value

- **Found by** a model testing what each role is shown.
- **How it showed.** A token with `counts` and `status` asked `"RARE" SINCE date THEN "DRUG"`, and read the count of site calls before and after. A second round takes place only if someone passes the filter, so 22 queries found the day and the value by halving.
- **Cause.** An answer's `stats` hid the rounds from such a token, but `/metrics` published the same work as counters, at gateways and at sites.
- **Fix.** `/metrics` now follows the rule of `stats`: a query's work is shown only to a token that sees exact counts. Others get what `HealthMetrics` lists, which covers every alert in the runbook. It is a list of what is allowed, so a new metric cannot leak by being forgotten.
- **Rejected.** Refusing the pair of roles: one person can hold two tokens. Publishing the counters only once a minute: that makes the search take 22 minutes.
- **Cost.** A dashboard of calls, parts or query memory needs a token with `members` too.
- **Left.** An answer's own time [told the same](time-tells-of-one-patient.md).
- **Test.** `SecurityTest.onlyATokenThatSeesExactCountsReadsTheWorkOfQueries`.
