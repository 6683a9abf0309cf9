# `First` ordered a `UserDefinedPeriod` by the wrong date

- **Found by** a model running studies as a researcher would.
- **How it showed.** Beside another entry criterion, the other one's entry won, though Circe sorts the period by its own start.
- **Cause.** The period is cut before the limit, and the language has no second date to sort by.
- **Fix.** That combination is refused by name. No definition of the library has it.
- **Cost.** Such a definition does not run.
- **Test.** The case `atlas-odd-rows`.
