# Acts that an unseen rollback must not undo

**Problem.** A ledger that went back while no running node had heard of an act looks like one that never had it. It then forgot an added site, or gave a definition's version or an audit number again. Nothing can be done afterwards, so each fix acts beforehand. The arguments were written before the code.

## An added site

Its first report, and so its first write, is refused until most of the sites that are already in snapshots have saved its name and a later mark. A ledger that forgets the site trusts itself only after hearing an unbroken half or all, and so one of those. That one proves the loss, and names the site to the rebuild.
If all who are heard went back too, nothing can tell. The cost is that a site joins only while most others are up.

## A site that is only laid out

So an unbroken half that proves no loss also proves that a site which the ledger does not know has never reported, and it is missing no longer. [An earlier try](bugs/laid-out-site-stops-answers.md) counted witnesses that could go back with the ledger.
The forgotten history must have had this rule. So the ledger reasons thus only once it has been free of doubt in the present format. After a full stop no half is unbroken, and the site must be started, which destroys nothing.

## A definition's version

A save first reserves the version for its text, which nobody can read. Most sites then witness that, and only then is it published. A ledger that has the reservation never gives the number to another text. One that lacks it is found out as above, and its rebuild starts new numbers.
Witnessing after one entry would not do, since the version is readable at once. Saves now need most sites, and one that is refused may leave a number unused.

## Audit numbers

Queries cannot wait for witnesses, and a jump once a loss is proven comes too late if they are silent. So the numbers jump at every restart of most ledger nodes, to the milliseconds since 2026 within the epoch's span, and an entry `ledger-restarted` explains the gap.
A forgotten history jumped at an earlier time, and would need over 1,000 entries a second on average to catch up. If the clock is behind the count, or beyond the span, the jump is 2^24. A number can then repeat only if the forgotten history had a restart too.

## A mark that was not saved

All of this counts on witnesses' disks. A replica that failed to write a mark or the sites' names used to answer as if it had. It now refuses, and does not count itself either.

## Tests that were replaced

| Test | Why |
| --- | --- |
| The marked tests of an added site and of audit numbers in `OpenBugsTest` | They drove the state machine alone, which has no witnesses or clock. `UnseenRollbackTest` rolls real ledger nodes back, with the witnesses silent. |
| `AddSiteTest.aNodeThatWasStoppedStaysStopped` | It had a site join while the only other was down. It still demands that the node stays stopped, and now that the site joins later. |
| The checker's count of gaps in the trail | It allows one just before `ledger-restarted`. Such a gap excuses no lost entry. |
| `AuditArchiveTest` | It named the numbers after a restart. It now counts them from that of `ledger-restarted`. |
