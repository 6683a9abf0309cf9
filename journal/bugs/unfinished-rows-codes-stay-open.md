# An unfinished row's own codes outlasted its stay

- **Found by** the model that mended [unfinished rows](unfinished-rows-of-a-stay.md), by reading.
- **How it showed.** `DURING` the type or reason of a registration that nobody closed held for good, though the patient had been discharged.
- **Cause.** Only `ADT:stay` took the stay's end.
- **Fix.** Once the stay is over, that row's open codes end on the row's own last date, or else with the stay. No cost.
- **Test.** The case `unfinished-rows-codes`.
