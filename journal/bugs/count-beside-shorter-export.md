# The page shows an old count beside a shorter export

- **Found by** a model using the page as a researcher.
- **How it showed.** A member withdraws after the count. The export lacks them, and only its record says so.
- **Cause.** The page does not look into the zip, and does not count again.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `WorkbenchEarlierResultsTest.anExportSaysThatSomeoneHasWithdrawnSinceTheCount`. It is marked as expected to fail.
