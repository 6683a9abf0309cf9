# Leads on a site's memory and a node's threads

## Open

- **A replica with a smaller heap than its siblings** must apply whatever they admit.
- **Segments of 0.2.0** may have larger dictionaries than are now written, and a merge or an export holds one code's variants whole.
- **A stalled upload** keeps the three quarters of the write budget that large writes share, or a load's turn, until its connection times out. Small writes go on.
- **A task that fails at every turn** is logged, but `status` does not show it.

## Ruled out

- **The heaviest writes at every replica at once.** Three of about 60 MiB, with distinct keys, long values and 64 row codes, were saved by replicas of 512 MB.
- **An erasure with the patients' share nearly full.** It copies their table, and passed beside queries with 1.49 million in 512 MB.
- **A restart, a query and an export with 1.5 million patients** in 512 MB all passed.
