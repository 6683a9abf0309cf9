# The upgrade joined a retracted visit into a stay

- **Found by** a model testing the operator's tools.
- **How it showed.** A patient got a retracted discharge back, and another lost a true admission and discharge.
- **Cause.** The command joined visits without knowing what was retracted, and the stay carried the old ids of its first visit alone.
- **Fix.** The command knows the corrected ids. A visit whose own admission or discharge is among them joins no other, so each of its events is left out or kept by its own old id. If a correction comes while the rows are read, the load stops.
- **Cost.** A corrected visit that truly overlaps another gives two admissions, as under 0.1.0.
- **Test.** `UpgradeReloadTest.aRetractedVisitJoinsNoStay`.
