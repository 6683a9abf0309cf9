# A corrected row ignored its event file's later changes

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** A stay with its own id had its start corrected. The next `--replace` ended it, with exit 0, and it stayed open. A new visit or patient was ignored too.
- **Cause.** Not traced. The higher revision seems to win whole.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aCorrectedStayOfAFileWithIdsEndsOrStopsTheLoad`.
