# A retracted code of an Encounter was live after the upgrade's reload

- **Found by** a model fuzzing the upgrade, as a lead; another reduced it.
- **How it showed.** A visit with no class now joins another's stay, and so loses its first event. Its retracted code moved into a free place and was stored, in one case with no stop. Unchanged Encounters and Observations also stopped the reload, as having "gained events".
- **Cause.** Release 0.2.0 kept only the place of a retraction. `CorrectedResource` saw a shift only if a stored event had moved, and took for candidates the events that 0.2.0 had never stored. The Observation's code had its accents apart, and so seemed another.
- **Fix.** A lost kind of visit is a shift. A new kind, a new stay or discharge, and an event that a correction of 0.1.0 keeps out are no candidates. Stored codes [are normal now](padded-patient-split-at-upgrade.md).
- **What review found.** If such a visit begins before a stay that it joins, the span and the discharge move to its resource, and a retracted one came back. Where the stay ends as before, they now also have the ids that they had in the other resource.
- **Ruled out.** Most of the fuzzer's extra events were never retracted: it goes by patient and code, and `ADT:other_visit` is now an admission, or 0.2.0 itself had added a sex or a death. Where 0.2.0 had joined a visit whose discharge 0.1.0 had corrected, the visits are parted, and the one that had no stay of its own gets one, also if the joined stay was retracted.
- **Cost.** One more look-up for each event of a corrected resource.
- **Test.** The first four of `RetractedByLastReleaseTest`.
