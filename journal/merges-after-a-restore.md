# A restored site takes its merges from the ledger

**The problem.** A [recovering site](a-site-that-recovers.md) was to get its merges right by repeating its lost loads. But FHIR can repeat only its newest rows, and those say nothing of a record that has left the source since. A model testing 0.6.0 showed three results, each after the manual's own steps:

- A mistaken merge of the backup stayed, and an old erasure [destroyed a stranger's events](bugs/recovery-keeps-a-mistaken-merge.md).
- A lost merge [never returned to the site](bugs/recovery-forgets-a-merge.md), so no erasure followed it, and it went with the ledger's disks.
- A repeated merge into an erased patient had no key of its survivor, so [their former id was not erased again](bugs/restore-keeps-erased-history.md).

## The rule

The entry in which a site learns that it is recovering also gives it the merges that the ledger knew at the loss, and parts all others. From then on the loads act on those as on any merges.

The ledger's copy can be trusted for this because a load's merges are copied before the load counts. So the copy has every merge of any place that the site has reported. It is not used if the site was unheard or linking at the loss, or if the backup is ahead of the site's last report.

These options were weighed on paper, and only the last was built.

| Option | Outcome |
| --- | --- |
| Keep every merge and parting in `D/sources` for good. | That folder may be as old as the backup, an unload deletes it, and today's folders lack the history. |
| Mark the backup's merges as overruled. | My first guess was that no erasure follows those. It does, since their events were filed under the survivor. |
| Let an erasure follow any merge whose survivor has no key. | That mends only the third case, and would erase the past of a record that `--yes` merged into an erased patient by mistake. |
| Take the ledger's merges at `finish-recovery`. | The site would have to remember which records each load had spoken of since, or it would undo what the server did after the loss. |
| **Take them when the recovery begins.** | Chosen. Later loads overrule them with no further state. It is one entry with the enrolment, so a late copy changes nothing. |

## What the ledger does not have

Its copy has two keys for each merge, and no source or digest. A source in the copy would have changed what equal pairs are, and a ledger of 0.6.0 would then have deleted each pair that an upgraded site told it of again.
So the site ascribes a regained merge to each FHIR source that had the record in the backup. Those are also the only sources whose past an erasure can need. If the backup lacks the record, the merge has no source, and a load finds it by its key. The first load that tells of the merge completes it.

The ledger also keeps merges that earlier recoveries lost, which may be outdated. They still hide, and keep a backup's merge from being parted, but only those of the last loss are given to the site.

## The price

- One more call to the ledger for each restore, and one for each FHIR load of a recovering site. If merges were lost, the site reads each FHIR source's patients once.
- A site's log has a new field since format 8, and the ledger two new kinds of key since format 9. A ledger of 0.6.0 offers no merges, so a restore during the upgrade goes as it did.

## What is left

- If the ledger's copy is lost together with the site, nothing remains that knows of a lost merge or parting whose record has left the source. The backup's merges stand then.
- A parting reaches the copy about half a second after its load. If the site is lost within that time, the merge comes back until a load has that record's Patient.
- If two FHIR sources of one site have the same record id, a regained merge is ascribed to both, and each must part its own.
