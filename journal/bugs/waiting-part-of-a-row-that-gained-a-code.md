# A waiting part held up loads that left its row alone

- **Found by** `IdentityModelTest`, seeds 3160 and 3172.
- **How it showed.** A corrected OMOP result had gained a second code in an earlier load. While a part of a cross-site correction of it waited, every load of its source was refused.
- **Cause.** The row's events keep the corrected id as a former id, and a part that waited under any former id refused the load.
- **Fix.** It does not if that id has a live correction, which stands for the event. A load that would change that correction is still refused.
- **What failed.** Sparing only an event with a correction under its own id. The first code's correction stays under its former id.
- **Cost.** None known.
- **Test.** `IdentityFindsTest`.
