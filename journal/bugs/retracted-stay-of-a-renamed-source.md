# A retracted FHIR stay came back under a new source and a new id

- **Found by** `IdentityModelTest`, seed 3185.
- **How it showed.** A stay was retracted, and its source unloaded. The same export with new resource ids was loaded under another name. The stay came back with no stop, though a retracted result stopped the same load.
- **Cause.** The corrected stays of other unloaded sources were not judged at all, since any stay of the patient would be suspect, and the new source may be another server.
- **Fix.** They are judged, and only an event with their patient, code and date stops the load.
- **Cost.** One stop if another server has a stay of that patient on that date. A stay that also has other dates cannot be told from another server's.
- **Test.** `IdentityFindsTest`.
