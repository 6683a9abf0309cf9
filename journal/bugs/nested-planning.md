# Planning doubled with each level, and could not be cancelled

- **Found by** a model testing the planner.
- **How it showed.** `FIRST` or periods nested 40 deep kept a planning thread busy for good. After as many such queries as it had cores, the gateway answered none.
- **Cause.** A `FIRST` lowers its operand twice, and so does a period. Equal operators get one number, so the limit on operators never stopped it. The equality of two such patterns doubled in the same way, and so did the states of equal branches inside two `ALL WITHIN`s. Nothing interrupted a planner.
- **Fix.** `StepLowering` remembers each step that it has lowered, `Pattern.Picked` compares a shared operand once, and equal states are merged. Each operator that is added checks for cancellation, which the gateway signals at the deadline.
- **Cost.** Not measured.
- **Test.** `NestingTest`.
