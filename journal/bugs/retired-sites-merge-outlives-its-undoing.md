# A retired site's merge outlives its undoing (open)

- **Found by** `IdentityModelTest`, seed 3173, once it no longer wrote to the retired site.
- **How it showed.** A dealt FHIR source merged two records, and one of its sites was retired. A later deal parted them. Withdrawing one still hid the other, and complete answers lacked that patient.
- **Cause.** The ledger keeps a retired site's merges, and only that site could have undone them.
- **Why it is open.** It was found just before a release. The ledger would have to tell that another site's source is the same deal, and a mistake there would show a withdrawn patient. No fix was tried.
- **Test.** `IdentityFindsTest`, marked.
