# A repeated guard cancelled the noise

- **Found by** a model testing the clients.
- **How it showed.** `AT LEAST 2 OF (a, a, rare)` and the same with `rare` twice gave different counts only if somebody had `rare`. 176 queries read two patients' values.
- **Cause.** The hash of a query's meaning dropped repeats and order in every list but a sequence, so two cohorts shared their noise. So did the breakdowns of `a AND b` and `b AND a`, whose indexes differ, and an incomplete answer's three counts.
- **Fix.** A list keeps its order unless it is known not to matter. Guards keep their repeats, cells the order of an AND, and each bound has a meaning of its own.
- **Cost.** Such queries draw new noise once.
- **Test.** `DisclosureTest.queriesThatCanCountOthersHaveAnotherMeaning`. The bounds have no test of their own.
