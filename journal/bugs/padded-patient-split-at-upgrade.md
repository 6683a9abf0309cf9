# A patient whom a release stored with padding or accents apart became two at the upgrade

- **Found by** a model testing the fix of [padded writes](padded-write-doubled.md).
- **How it showed.** A feed wrote its patient with a no-break space. After the upgrade its new events went to the trimmed name, so `a THEN b` missed him and `a AND NOT b` took him. A padded `visit_key` split likewise, and so did a FHIR delta's patient.
- **Cause.** New text was normalized, and stored text was not.
- **Fix.** One rule, `NormalText`, for both. Before a site's first entry of format 3 takes effect, each replica stores every such event anew, with the same id and revision (`TextUpgrade`, `OldSpellings`). Old snapshots keep the old rows. The leader logs an entry for this at once, which gives no version if nothing changes. The ledger marks [every site](late-site-keeps-old-codes.md) as unknown until it has reported that, or a site that started late would split patients whom 0.2.0 had whole.
- **What failed.** The first fix kept a patient's old spelling in writes. That worked only at a site which had the patient, and not for files or data sets.
- **Not taken.** Comparing normal names in the directory cannot join two spellings at one site, which 0.1.0 and 0.2.0 made of one file. A table of old spellings at the ledger would have to be known to every load, and to outlive erasure and rebuilds.
- **A trap.** An event whose id was derived from its old text would pass for a data set's of 0.1.0, and go with `unload --source legacy`. It gets a source that no user sees (`SourceNames.NOT_LEGACY`).
- **Cost.** A site's first start reads its dictionaries and visits, and writes wait while it changes rows. With 3 million events on three replicas of 512 MB, on a busy machine, `up` took 19 s if none had to change, as long as any restart, and 76 s if all had. Old and new rows both take room until the old snapshots expire, and an old name counts in the patients' share of the heap until an erasure takes it: a million padded names went from 61% to 123% of that share. Patients whom a release held apart only by spelling are one from then on. An event that 0.2.0 doubled by composing its text stays doubled.
- **What review found.** A part that waited through the upgrade can be changed only when its site logs its release, and snapshots from between had its events under the old name: complete, and wrong. The ledger now marks the site as unknown in those too (`Site.maySpellOtherwise`), for about half a second if it is up, which [stays open](old-part-voids-snapshots.md). Storing normal copies of the waiting rows was not taken, since a snapshot of 0.2.0 may already show the part.
- **What is left.** An event of 0.1.0 whose code changes, and whose row has changed too, is listed as kept by `--instead-of legacy`.
- **Test.** `SpelledByEarlierReleasesTest`, on a folder of both releases, and `SiteStateTest.storedTextIsMadeNormalBeforeTheFirstEntryOfThisRelease` with the three after it.
