# `withdraw -f` hid nobody for ids that were saved as numbers

- **Found by** a model trying faults that users have reported of other systems.
- **How it showed.** A list with `1e+05`, `204817.0` or a table with bars gave "Withdrew 1 patient", and all stayed listed.
- **Cause.** The command took each line as it was, where a table's load reads such text as a whole number.
- **Fix.** The list goes through `WrittenIds`, as a table's cell does. A line that this refuses or would change is refused, with the id that it may mean.
- **Cost.** Such a list must be saved again as text.
- **What was weighed.** Reading `204817.0` as `204817` is right for tables. But event files and FHIR keep that text, so the guess could erase a stranger for good.
- **Test.** The case `withdraw-list-of-numbers`.
