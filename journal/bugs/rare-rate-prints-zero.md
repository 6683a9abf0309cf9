# A rare outcome's rate was printed as 0.0

- **Found by** a model trying faults that users have reported of other systems.
- **How it showed.** 4 events in 10,000 person-years read "0.0 in 100 person-years". The JSON was right.
- **Cause.** A fixed number of decimals. Shares, person-years and survival had the same, in the command and in the workbench.
- **Fix.** Each has one function for such figures. It adds decimals until a rate or share has two significant digits, and person-years have one.
- **What else was weighed.** Changing the scale to 100,000 years would make the rows of one table hard to compare.
- **Cost.** None.
- **Test.** `TimeQuestionsTest.aRareOutcomeIsNotShownAsNone`. The workbench's tests show only ordinary figures.
