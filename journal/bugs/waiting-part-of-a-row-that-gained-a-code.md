# A waiting part held up loads that left its row alone

- **Found by** `IdentityModelTest`, seeds 3160 and 3172.
- **How it showed.** A corrected OMOP result had gained a second code in an earlier load. While a part of a cross-site correction of it waited, every load of its source was refused.
- **Cause.** The second code's event keeps the first one's id as a former id, and a part that waited under any former id refused the load.
- **Fix.** It does not if the event has a correction under its own id, which outranks the other.
- **Cost.** None known.
- **Test.** `IdentityFindsTest`.
