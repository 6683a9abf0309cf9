# AS OF turned a known sex into an unknown one

- **Found by** a model testing the studies of 0.6.0.
- **How it showed.** A FHIR Patient had a gender and no birth, and first came to that site in 2022. As of 2021 she was in the stratum `unknown`, with no note.
- **Cause.** A sex is stored as an event, at the birth or else at the record's first event. AS OF hid it like any other.
- **Fix.** AS OF spares the sexes that a selector names (`NamedSexes`), in the query as well as in strata, breakdowns and columns. The rule goes by each branch of a selector, because the planner joins selectors with OR.
- **What lost.** Sparing the event for every selector is simpler. But `TODAY` and `"*"` would then count everyone who is not yet born. Dating a sex at the earliest time when it is loaded would change stored rows, and `FIRST "*"`.
- **Wrong guess.** Two of 10,000 random queries disagreed with brute force, and I blamed the planner's forms of `"*"`. Shrinking the events showed a sex with an end before its start: the engine spared it for `END OF`, and the reference did not.
- **Cost.** A selector that names a sex is filtered in the store under AS OF, and not by its keys. `AS OF "2000-01-01"; "PERSON:sex:female"` alone now counts women who were born later.
- **Test.** `LocalDatesTest.asOfHidesNoSexThatIsNamed`, and the seeds of `StudyFormsTest` below `SEXED`.
