# Leads from testing 0.4.0 and its fixes

Models that had not written the code left these. None has a test. Those marked *seen* showed once, and the rest come from reading.

## Loading

- The stops after a restore, a retirement or a lost folder were read by a second model, but not tried by it.
- *Seen:* an Encounter that was reclassed from `IMP` to `OBSENC` is still a stay.
- `--instead-of` seems to drop the old source's traces of superseded ids. No test names the stop for a resource that "may have gained" an event.
- Pruning over a million traces of removed ids is untested.

## Withdrawals

- A site that goes down within a second of parting two records leaves their merge in the ledger's copy.
- A dealt load checks a change of `--ids` against the withdrawals only at its first site.
- The checker fails an act that a concurrent one rightly overtook, with 409. With `--withdrawals` it compares noise only while it is sure who is hidden.
- Not tried: an erasure during a restore or a rebuild, or beside waiting parts; over 16,384 merges.

## The ledger and disks

- Cutting a site of two replicas to one may end a restarted ledger's wait.
- *Seen:* `up` names no way out for a lone ledger node that went back. With one site pledged to a deal and another dead, `status` names only the dead one.
- `Contents.view` checks expiry at a share's adoption, and not at its version. `SiteLog.withdraw` may log a correction's outcome before a deal's. A user's correction id may begin with `dealt-load:`.
- A turn that was taken before the ledger switched stays valid, though acts from before then leave no record.
- *Seen:* a repeated `accept-loss` names neither the lost version nor what to send again.
- Only one replica holds the mark of a restore.
- A ledger that its audit trail has filled seems to refuse `archive-audit` and `token revoke` too. A token past its daily limit may still write 2 MB to that trail with each request.
- A large write that trickles in may keep other large writes out.

## Answers

- Not tried: a blurred token's units under `newSince`, and `TODAY` with `newSince` across midnight.

## The checks

- *Seen:* an emptied ledger's audit numbers jump at `ledger-forgot`, which neither the manual nor the judge expects. The judge also takes any `ledger-restarted` on trust.
- The history checker has no late copies of a forced expiry, a rebuild or an act on a site.
- *Seen:* `retire-site` is silent for a minute before it asks for `--lose-withdrawals`, since that refusal is a 503, which it repeats.
- *Seen,* at a load of 100 on 32 cores: `CodeSearchTest.aCountsTokenFindsOnlyTextThatManyPatientsHave` missed a site.
