# Leads from testing 0.6.0 and its fixes

Models that had not written the code left these. None has a test. Those marked *seen* showed once, and the rest come from reading.

## Loading and correcting

- A load or unload that got 400 for a reason that passes, such as a waiting correction (`HandOver`), keeps its generation. A stalled copy of it could be saved later, since only 409 is final.
- *Seen:* a correction that names a merged record stores the erased survivor's event again. It is hidden from answers, but is in exports. A change of `--ids` should do the same.
- After an unload has expired, a FHIR event whose patient and code were both corrected is saved beside its correction under `--yes`. The stop names it, but says falsely that the extract lacks its row.
- *Seen:* after `--instead-of` has emptied a dealt source, a site's own load under that name stops with "The other sites keep their shares", which they do not.
- A new id with revision 2 counts as a correction in a source's second file, and so outlasts `--replace`. In its first file it does not.
- A new source's first load lists the corrections of unrelated sources that were unloaded.
- Two sources with different `--ids` give one id to keyless rows of `17` and `local:a:17`, and so conflict.
- A load is sent again if over 100,000 of its ids were written while it ran. A steady feed of those ids may keep it from ever ending.
- `itertuples` and `iterrows` of pandas widen a `float32` as `to_dict` does, and the manual names only the last.

## Restores

- *Seen:* the ledger lost its disks right after `finish-recovery` had exited with 0. After the rebuild, the site was missing for the 60 s that it was watched. It had probably yet to log the end. Three more tries did not show it.
- *Seen:* a lost FHIR `--instead-of`, repeated by `unload` and the newest load with `--yes`, undoes a retraction that the backup had. That `--yes` overrides the stop that asks for `--instead-of`.
- The kept rows may be dropped if `D/sources` was begun anew after the backup, and the newest load replaces only some tables.
- A whole backup needs `accept-loss` if a part that waited in it is settled later, or if one of its patients is erased.

## Replicas and the ledger

- `VerdictCheck.hasOtherPatients` rests on one gateway's directory. A gateway with a wrong copy would make every replica that it asks stand aside, and so stop the site's writes.
- `export --node` reads a replica's newest state, and no snapshot. Nobody has tried whether it obeys withdrawals and leaves out waiting parts.
- Entries of format 7 are judged by the new rule. A write that 0.6.0 acknowledged between a purge and its rewrite may get another verdict on a replica that replays it.
- *Seen:* with five ledger nodes, two machines gone for good and a restart of a third, starting both on empty folders ends the wait. The runbook allows only one, and nobody has worked out what two can lose.

## The workbench

- A reload whose scripts never load leaves the token handed over for 30 s. A change of holder at another gateway, and Back within that time, would use it again (`secrets.js`).

## Not tried

- A model that runs each story twice, once erasing and once hiding. Done by hand, that comparison found four bugs.
- Late copies of loads, a day's ageing of refusals, and a full table of them.
- Adding or retiring a site, or `accept-loss`, beside erasures. Erasure beside waiting parts.
- Deltas whose rows share an instant under `--zone`. R and the Java writer at size. A killed `archive-audit`.
