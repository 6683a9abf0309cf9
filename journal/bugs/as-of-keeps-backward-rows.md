# AS OF admitted rows that end before they start

- **Found by** a model testing the core of a query.
- **How it showed.** `AS WRITTEN; BY DAY; AS OF TODAY; … LASTING UNTIL ITS END` counted a person whom the export, `verify` and the same query without `AS OF` left out.
- **Cause.** A count skips reading ends where no row can end early. It asked that by `instanceof DerivedSelection`, and `AS OF` wraps the selection.
- **Fix.** It is a method of every selection, `mayEndEarly`, whose default is yes. A wrapper that forgets it is now slow, and not wrong. No other code tests a selection's or a store's class.
- **Cost.** `ITS END ON OR AFTER IT` outside `AS WRITTEN`, which always holds, now reads ends.
- **Test.** `RewritesTest.aRowThatEndsBeforeItStartsHasNoPeriodAsOfAnyDate`.
