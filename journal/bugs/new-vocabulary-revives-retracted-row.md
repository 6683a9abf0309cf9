# A newer vocabulary brought retracted rows back

- **Found by** a model testing loads.
- **How it showed.** An OMOP row was retracted. A later delta's `concept` table listed the row's source concept, and the row was back under that code. So was the wrong value of a corrected row.
- **Cause.** Ids were carried code by code, so the row's new code had no correction.
- **Fix.** `CarriedIds` ties a row's new code to the corrections of its other codes, if all of them have one. Where only some have, the user meant a coding and not the row, and the new code is saved.
- **Cost.** None seen.
- **Test.** `CorrectionsHoldTest.aRetractedRowGainsNoCodeFromANewerVocabulary`.
