# A vocabulary with `""` between tabs had every concept withdrawn

**Found by** a model testing the clients and connectors.

**How it showed.** `UNDER` missed mapped codes, and an ATLAS set found nobody.

**Cause.** Athena leaves quotes in names bare, so quotes between tabs were text unless the header had one. Any text in `invalid_reason` withdraws a row.

**Fix.** A cell that is wholly and rightly quoted loses its quotes there too. Words for no value, such as `None`, withdraw nothing.

**Cost.** A name of Athena's that is wholly in quotes is shown without them.

**Test.** `WrittenResultsTest.aConceptTableWithTabsMayQuoteSomeCells`.
