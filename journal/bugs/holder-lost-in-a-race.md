# A load or a waiting part did not become an event's second holder

- **Found by** a model testing the core; the data set's case was a lead.
- **How it showed.** Of two overlapping loads at once, both exited 0, and `unload` of one removed all 200,000 events. So did unloading a site's export after the data set's first load. An event that a waiting correction moved to a site whose extract had it too ended at neither site.
- **Cause.** Holders' rows were made only when a load was compared, which a data set's first load skipped. A part made none for an event that no source had yet, and a removal did not see those that waited.
- **Fix.** The log refuses to adopt a load that repeats an event for which it is due a holder's row, and the client sends it again. Only a site's first data set skips the comparison. Every event of a part has a holder's row, and a removal stops while one waits.
- **Cost.** One more row for each event of a part. A second data set's first load looks up its ids. Neither was measured.
- **Test.** `TwoHoldersTest.aLoadHoldsWhatAnotherBroughtWhileItRan`, `soDoesOneThatTheSiteNeverHad` and `aPartThatWaitsKeepsItsEventFromGoing`.
