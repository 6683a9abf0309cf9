# `--instead-of` took a delta for a whole export

- **Found by** a model testing the loaders.
- **How it showed.** A FHIR export with `_since`, loaded with `--instead-of`, left 1 of 20 patients.
- **Cause.** Both guards asked whether the option was `--replace`, and not whether the load removes what it lacks.
- **Fix.** An export's own signs stop either option. `Shrinkage` also compares the emptied source with all that the new one will hold: by table, or by totals if they share no table.
- **Cost.** The site counts both sources' rows once. A load that leaves under half of a table needs `--yes`.
- **What was weighed.** Comparing with the load alone would stop an extract in parts, of which only the last has `--instead-of`.
- **Test.** `PartForWholeTest`.
- **Again.** A large delta with no `_since` passed, since `SignsOfDelta` saw only the load's own source. It now gets a sample of the other's rows, taken before the load locks its own folder. That reads those rows once more, which was not timed.
