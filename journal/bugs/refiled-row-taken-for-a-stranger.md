# A retracted result returned after it was refiled, redated and reloaded

- **Found by** `IdentityModelTest`, seed 2072.
- **How it showed.** The reload stored it with exit 0. Once the judge watched a row's later forms, it stopped needlessly instead.
- **Cause.** Only the row's first form told whether a resource was another server's.
- **Fix.** All remembered forms count.
- **Cost.** None known.
- **Test.** `IdentityFindsTest.aRefiledRetractionHoldsIfItsRowChangesAcrossAnUnload`.
