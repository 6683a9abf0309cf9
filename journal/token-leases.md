# Tokens on a three-second lease

**Problem.** A revoked token must stop working on 185 nodes, some perhaps paused or cut off, and checking a token must not cost a request a round trip.

**Options.** Only the last was built.

- *Signed tokens* need no lookup, but revoking one needs a list on every node, which is the same problem.
- *Pushing changes* is prompt for the nodes that hear. It gives no bound for the one that does not, and that is the one that matters.
- *Polling always* makes every idle node write to the ledger's log for ever.
- *A lease.* A node trusts its copy for 3 s from when it asked, and renews ahead of time only while tokens are in use. `token revoke` waits the lease out, so when it returns it is true everywhere.

**The expected trade-off was not one.** We set out to choose how long a site cut off from the ledger should go on trusting its copy. But a write, a query, an export and a backup
all need the ledger anyway, so refusing on a lapsed lease turns one 503 into another. A grace period would do harm: a cut-off site logs a write that it cannot acknowledge,
and that write takes effect when the link returns. Only status and metrics work without the ledger, and they are needed most then. So they alone accept any copy, also one from disk.

**The command makes the secret.** If the ledger made it, a lost reply would leave a token that nobody holds under a name that cannot be used again.
The command sends only a hash, so the request can be repeated.
