# The judge demanded an answer that no safe network can give

- **Found by** the checker's seed 9202, with three sites, withdrawals and acts: `survivor-serves`.
- **How it showed.** All ledger nodes and all of site b had restarted. b-2 and c-1 were down, and b-1 and c-2 empty. No site was read on an old snapshot that c-3 held.
- **Why that is right.** Take a history in which site a, c-3 and the gateways were briefly cut off, b-1, b-2, c-1 and c-2 witnessed a withdrawal, and the ledger's disks then went back. Every running node holds the same in both, and only b-2 and c-1 know better. Reading c could show that patient. Nor is c merely withheld: the ledger waits for it.
- **Cause.** The judge allowed this wait for `withheldSites`, but not for an awaited site with one sound replica.
- **The rule that replaces it.** A survivor must serve unless no site was read, most of its site is away and unheard since the ledger's restart, and fewer than half of the sites can vouch.
- **A wrong guess.** [Hearing every replica](../hearing-every-replica.md) is not the cause: c had no sound majority either.
- **Tests.** The three `the_last_replica_waits_though_…` in the checker's `test_availability.py`.
