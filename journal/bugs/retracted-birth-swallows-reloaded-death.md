# A retracted birth swallowed a reloaded death

- **Found by** a model that wrote `IdentityModelTest`.
- **How it showed.** A record's birth was retracted. It died and was merged away. After `unload` and a reload of the same resources, the death was gone.
- **Cause.** The death had taken the birth's place in its resource, and a reload matched retractions by place.
- **Fix and cost.** As for [a new coding](new-coding-across-unload-undoes-retraction.md).
- **Test.** `IdentityFindsTest.aRetractedBirthSparesTheDeathOfAMergedRecordAcrossAnUnload`.
