# CODES OF counted one row once in each branch of an OR

- **Found by** a model testing the core of a query.
- **How it showed.** One row with a SNOMED and an ICD code passed `AT LEAST 2 CODES OF (("SNOMED:*" AND …) OR ("ICD10CM:*" AND …))`.
- **Cause.** A site joins a row's events within one leaf, and each branch is a leaf.
- **Fix.** Such a leaf names the selector of all branches (`Leaf.keyedAmong`). A row takes the key of its first event among those, as it does with the guards outside the `OR`.
- **What else was weighed.** `EVENTS OF` refuses this form, but a refusal would break queries that were right on rows of one code. Counting by the first code that passes its guards would need each row's identity at the merge, and would count one diagnosis twice where its branch depends on the age. The row's very first code, selected or not, would differ from the plain `OR`.
- **Cost.** A field in version 8 of a plan's records, and one more read in batches that have such rows.
- **Test.** `RewritesTest.aRowHasOneCodeInAllBranchesOfACount`.
