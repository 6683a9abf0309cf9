# Pasting refused a unit, or replaced the query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** `[U]/L` was taken for JSON, a concept set after `DEFINE b =` replaced everything, and a slow translation overwrote later text.
- **Cause.** Any bracket counted as JSON, and a translation was never cancelled.
- **Fix.** JSON must begin with an object's key. Any edit cancels a translation. After `DEFINE b =` the page says that the set is a whole query, and changes nothing.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.pastingAUnitOrADefinitionsConceptSetKeepsTheQuery`. Also `aSlowTranslationOverwritesNothing`.

The first try inserted the set at the cursor. Its translation begins with `AS WRITTEN`, which cannot stand there, and without it the set means something else.
