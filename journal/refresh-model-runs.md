# Long runs of the refresh model

Each seed of `RefreshModelTest` is one story of a FHIR server and one of an OMOP warehouse. The model now has both kinds of merge link, a record that is only referred to, deltas of bare changes, and a site that `add-site` adds.

| Seeds | Code | FHIR | OMOP |
| --- | --- | --- | --- |
| 7000 to 7079 | Before these changes | No result: Surefire ends a run after 25 minutes, before it reports | No result |
| 7100 to 7189 | With the links stored | 89 passed. 7125 showed [a date that did not move back](bugs/delta-leaves-dates-alone.md) | 90 passed |
| From 8000, stopped early | With dates moving back, and no allowance for them in the model | 41 passed. 8029 and 8047 showed the same across a merge, and 8045 [a dealt death](bugs/dealt-death-before-other-sites.md) that followed an outdated stay | 77 passed |

Seeds 7125, 8029, 8045 and 8047 pass since their fixes. No long run has been made on the last code, and none has passed whole.
