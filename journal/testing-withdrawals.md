# Testing withdrawals

A model that wrote none of [withdrawals](withdrawing-a-patient.md) tried to make a withdrawn patient return, and mended what it found. Its verdict on the changed tests is [with the others](replaced-tests.md#withdrawals).

## On paper

We found no fault in the ballots or in the last question. Every hole was in one assumption: that any half of the sites meets those that were told. It fails if a site forgets, or if the sites change meanwhile.

| Hole | Evidence | Mend | Test |
| --- | --- | --- | --- |
| The ledger is rolled back, and the two sites that know are silent. The admin retires one, so the third is half of the rest. It also holds through a later rebuild, and for revoked tokens. | On a real cluster, a **complete** answer with `sites` listed the patient. | Each site that is retired or added in doubt raises the number of sites by which the half is worked out. | `ForgetfulSitesTest`, `WithdrawnPatientsTest` |
| A site that was added meanwhile counted as confirmed, even if it had never run. | By reading. | The ledger keeps the sites that really vouched. | None of its own |
| A site is restored from an older backup, or a replica is emptied, and the ledger is lost too. In a network of two, that site is half. | From the author's list. Our one try on a real cluster showed nothing, as the restored site was not answering yet. | A replica that starts with no mark of the ledger is *fresh* until a ledger that is sure has shown it the same list as its own. Fresh replicas vouch for nothing, tokens included. | Both |
| A site goes back with the ledger to before the first ballot. The other site proves that entries are lost, and the ledger still answers, since it knows of no ballot. | By reading. | A site's testimony says whether it keeps withdrawals. | `ForgetfulSitesTest` |
| The ledger forgets an undo. Its answer on an old snapshot misses every site, and its upper bound leaves the patient out. | On a real cluster, `maxCount` left out the patient whose withdrawal was undone. | No upper bound while a list in doubt hides anyone who could be shown again. | `GatewayTest`, `WithdrawnPatientsTest` |

We did not have a rebuilt ledger wait for all sites, or for one more than half. In a network of three, one dead site would then stop every answer.
Nor does a site's restart make it fresh, which would do the same after every power cut. Marking the versions unknown would have dropped the bound too, but also refused exports of old snapshots.

The tests of the ledger in that table fail once their mends are taken out.

Two cases stayed, until [that choice was reversed](who-vouches-for-the-ledger.md).

- **A site's whole disks are rolled back with the ledger's,** and the other sites that know are silent. The nodes that are up hold what they would after a power cut.
- **The ledger is lost, and every site that knew is restored or retired.** No copy is left. Refusing would end the network for good.

## The key

Sites kept plain hashes, so each could test a guess. After a rebuild one could also hand in anything: an erasure of another hospital's patient, an undo, or a ballot so high that the next would overflow into the bit for erasure.

The author saw no secret that outlives the ledger. `secrets/cluster.secret` does: every operator's folder has had one since the first release, and with TLS nothing used it. `bundle` now gives it to the ledger's hosts.

- Each entry has a seal of 64 bits over its key and state. The ledger refuses a list with a new entry that it did not seal, and that site stays missing. Replaying a true entry is harmless, since merging is idempotent.
- A hidden patient's hash is encrypted, and not hashed again. So the ledger can open the list for gateways, which need no key and do no more work than before. A keyed hash would have had to keep the range's eight bits, and a short list would then confirm most guesses.
- The ledger keeps the key in its state, so a lost file stops no query. It refuses new withdrawals under another secret, so that the mistake shows before a rebuild does. A wrong secret at a rebuild makes it refuse; it does not forget.
- `verify` got the list from a site, and now gets it from a gateway.

**An erased patient's hash stays plain, and no key can help that.** A site must drop that patient's later writes, on every replica alike, and the loading command must purge its rows. Even if they asked the ledger, a site could write one event under a guessed pseudonym and see whether it is told to erase it.
For hidden patients a slower probe of that kind remains: write such an event, and wait for a query with `coverage`. A site that shares a host with a ledger node can read the secret.

## Under faults and load

All runs were on a busy machine. Each seed of the history checker ran once, with `--withdrawals`, and passed.

| Seed | Code | Faults | Acts acknowledged, and not | Answers checked |
| --- | --- | --- | --- | --- |
| 7101 | Before the mends | 20, with three losses of the ledger, a restore, and an added and a retired site | 91, 52 | 925 |
| 7102 | After | 8, with two losses of the ledger, on two sites with TLS | 15, 19 | 265 |
| 7103 | After | One loss of the ledger | 5, 3 | 26 |

The checker never overlaps a loss of the ledger with a restore or a retirement, so it could find none of the holes above. The last run took 140 s, and CI's fault stage had 77 s to spare beside its longer chain. So it is not in CI.

One more cluster had TLS, three sites of three replicas, and a feed that sent a withdrawn patient 162 times. Six clients raced hiding against undoing while the ledger's leader was killed. Then three patients were erased beside two loads with `--deal --replace` and corrected rows, while a replica and a ledger node were down.
Two clients kept asking for counts, members, index dates, attrition, breakdowns, `bySite`, `coverage`, `newSince`, reports and exports, on new and pinned snapshots. All 1,514 answers equalled those from before the patients were written.

**A needless stop.** A delta that brought an erased patient stopped, since the site still had the hashes of that patient's corrected rows and the purged kept rows no longer had the rows. That stop guards against a changed row that counts beside its correction. An erased patient's event never counts, so `Suspects` now passes over it.

## The bytes

We searched every file of that cluster for the pseudonyms, a code, a unit, a tag, a value and event ids, also inside Zstandard frames and the kept rows' zlib streams. Before the erasure 34 files had some.
Two did once the erasure was confirmed, and again after further loads: the kept FHIR rows of a merged record, with its id and its link to the erased pseudonym. We first thought that the link must stay, so that the site is sent that pseudonym and drops the record's later resources. [It need not](#a-stand-in-for-the-pseudonym).
Segments pack ids and values into bits, so this search cannot see them there. That rests on `PurgeTest`.

`WithdrawTest` failed once on a name in the ledger's table while a site was down. The ledger rightly keeps that site's names until it is back. Compression had hidden them, so that one look now passes over the tables.

Of twelve ways of saving a list for `withdraw -f`, ten gave the same result, and the empty file was refused by name. The one under an ASCII locale broke our own script, and was not repeated.

## A stand-in for the pseudonym

The command can leave a merged record's resources out by itself. It only has to know that the record's survivor is erased.

| Option | Outcome |
| --- | --- |
| Drop the link | The record's later resources would count under its own id. Not built. |
| Mark the merged record as erased | The link may lie in the erased Patient, as `replaces`. Its next version could then not undo the merge, and another person's resources would stay out for good. Not built. |
| Put a hash in place of the id | Chosen. A later version or deletion of that Patient finds the kept one by the hash. It shows no more than the hash that every site has. |

The hash also replaces the id in other patients' `seealso` links and in a kept deletion of the Patient, which our search had not covered.
Reading the code showed one more hole: a link may name a record by an identifier, and the purge dropped the Patient that had it. Both records of a merge now keep their hashed identifiers. `ErasedKeptRowsTest` has all four kinds of link.

An erased record that is itself merged into a third [needed another rule](merges-of-erased-records.md).
