# A corrected FHIR event missed some later changes

- **Found by** a model testing this release's changes to loads.
- **How it showed.** A result with a corrected time stayed `preliminary`, and got no `interpretation`. One with a corrected unit kept its value when the server amended that.
- **Cause.** Most tags belonged to no `RowField`, and the value and unit shared one.
- **Fix.** `RowFields` keeps a digest of each field and each tag, and `CarriedCorrection` merges all alike. Where one side changed the value and the other the unit, the load stops.
- **Wrong guesses.** With the tags `version` and `updated` as fields, every new version made a racing load start again. Stopping when a row gains its first unit stopped the upgrade's reload.
- **Cost.** 13 characters for each tag of a corrected event, and more revisions that loads raise.
- **Tests.** `CorrectionsHoldTest`: `aCorrectedEventGetsItsSourcesLaterTags`, `aCorrectedTagOutranksItsSourceWhileTheOthersFollow`, `anAmendedValueBesideACorrectedUnitStopsOnce`.
