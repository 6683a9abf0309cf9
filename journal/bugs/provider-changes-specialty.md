# A provider's new specialty missed the rows of earlier loads

- **Found by** a model reviewing how deltas work.
- **How it showed.** A delta gave a provider another specialty. A query for it found one patient, and after a whole extract two.
- **Cause.** The specialty is a tag of each stored event, and the site knew only that the provider had had one.
- **Fix.** The command [keeps the rows](../kept-rows.md), and reads those again that name the provider.
- **Cost.** Their events get new ids.
- **Test.** `KeptRowsTest.aProvidersNewSpecialtyReachesEarlierRowsAndUndoesNoCorrection`.
