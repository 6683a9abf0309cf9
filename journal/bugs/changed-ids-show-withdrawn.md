# Changing `--ids` showed withdrawn patients again

- **Found by** a model following the testers' leads.
- **How it showed.** An extract was loaded again with `--replace --ids local`. A hidden and an erased patient were listed as `local:a:…`.
- **Cause.** A withdrawal is a hash of one name, and only an admin can add another.
- **Fix.** A load that changes a source's ids, or begins a source at a site that has had other ids, asks a gateway which withdrawals its patients would escape. It stops and lists the new names (`Renaming`, `WithdrawnNamesakes`). A sure change is also set against all hidden patients of the site, since a later part may bring them.
- **Cost.** Such a load needs a gateway, and reads event files twice. A `write` token can learn by audited questions whether a patient of its own site is hidden.
- **What was weighed.** The first attempt checked at the site, and found only the erased patient: sites keep hidden entries sealed. Stopping at every withdrawn bare id would stop each hospital with a person 17 whenever another's 17 withdraws.
- **Test.** The case `withdrawn-under-other-ids`.
