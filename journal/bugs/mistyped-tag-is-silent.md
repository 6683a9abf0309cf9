# A mistyped tag changed a count with no warning

- **Found by** a model testing the workbench in a browser.
- **How it showed.** `AND NOT (x WITH "table=condition_occurence")` gave 1,847 and a green Complete, and the right spelling 1,493. The page also called a valid value after `IN` misspelt, and withdrew its warning for a wrong one.
- **Cause.** Only codes were probed. The page took a tag's value for a code, and the answer's silence about it for a match.
- **Fix.** Each `key=value`, and each key whose number is read, is a probe on the bare codes that it is asked of. Answers list those that nothing has in `unmatchedTags`. Readings list the texts that are only tags' values.
- **Cost.** One probe for each of the first 128 tags. Probing all of a site's events would have told a typo from a rare pair, but reads every series. Under `AS WRITTEN` only tags that OMOP cannot have are probed, since published definitions list many types and units that a network lacks. For a `counts` token a tag is common or not as a unit is: each value is asked about alone, and a number never, so no list or bound can be varied to find a threshold.
- **Test.** `DataChecksTest`, `BlurredProbesTest`, `WorkbenchMisleadingTest`, and the packages' tests.
