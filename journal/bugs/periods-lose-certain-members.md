# A breakdown or an export lost the certain members of a query with exits

- **Found by** a model testing the fixes to queries.
- **How it showed.** With a site missing, `"DRUG:x" LASTING UNTIL 30 DAYS AFTER IT` was certain of 100 patients, and with a breakdown or as an export of none. The bounds were true.
- **Cause.** Membership was then read from the periods, which another site's events can always change.
- **Fix.** If some of the plain count's matches can be certain, the plan decides membership by that count, as it does with attrition.
- **Cost.** Such a query is planned twice, and may have one more unit. Not measured.
- **Test.** `CertainMembersTest`.
