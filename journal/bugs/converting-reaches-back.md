# CONVERTING changed an ITS VALUE that came before it

- **Found by** a model testing the core of a query.
- **How it showed.** `(FIRST (cr AND ITS VALUE >= 1.5 TIMES cr …)) CONVERTING … >= 4 "mg/dL"` had no members, and `verify` agreed.
- **Cause.** The analyzer puts a filter after `FIRST` on the step's selector, below its guards. That is sound for a test, but a conversion is a change: the guard then compared 4.52 mg/dL with 100 umol/L. The reference runs after the analyzer.
- **Fix.** Each `ITS VALUE` counts the conversions that were pushed below it (`Guard.Changed.laterConversions`). The planner puts its test under that many, and the reference undoes that many.
- **What else was weighed.** Refusing the form was simpler, but "the first injury, if it was severe" is a plain question. Converting the guard's other side too would be wrong for `ABOVE`, for `PLUS` and for a named unit. The other filters read nothing that a guard changes, and change nothing that it reads.
- **Cost.** A field in version 8 of a plan's records.
- **Test.** `RewritesTest.aConversionDoesNotReachAGuardBeforeIt`, with worked members, since agreeing with the reference proves nothing here.
