# A stay ended at the discharge that had been corrected

- **Found by** a model running suspected losses.
- **How it showed.** After the reload, `DURING "ADT:stay"` held a diagnosis from after the corrected discharge.
- **Cause.** 0.1.0 had no spans, and the new one carried only its admission's old id.
- **Fix.** A span also carries the old id of the event at its end. The site takes the end from that event's correction, or drops it if that was retracted.
- **Cost.** Not measured.
- **Test.** `UpgradeReloadTest.aStayEndsAtItsCorrectedDischarge`.
