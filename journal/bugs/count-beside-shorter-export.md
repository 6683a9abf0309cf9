# The page shows an old count beside a shorter export

- **Found by** a model using the page as a researcher.
- **How it showed.** A member withdraws after the count. The export lacks them, and only its record says so.
- **Cause.** The page does not look into the zip, and does not count again.
- **Fix.** An export has the header `Halvern-Count`. If it differs, the page says so beside the file's name and counts again on the same snapshot, which mends History's entry too. Reading the zip in the page would have taken a library. Entries of History that are not opened again keep the count of their time.
- **Test.** `WorkbenchEarlierResultsTest.anExportSaysThatSomeoneHasWithdrawnSinceTheCount`.
