# An evening belonged to the span that began the next day

- **Found by** a model sorting the differences from a tester's brute force.
- **How it showed.** One period of observation is dated to 3 March, and the next from 4 March. For an event on the 3rd at 21:00-05:00, `IN THE SAME SPAN OF` and `THE END OF` took the second. It lost its history, and gained another period's events.
- **Cause.** The first holds that evening by its local date, and the second by its instant. The span that ends last was taken.
- **Fix.** A span that starts on a later local date yields to another that holds the step. Plans of 0.4.0 lack the field, so a site still chooses as such a gateway does.
- **What we rejected.** Counting in both would unite spans that only abut, and gives `THE END OF` no answer.
- **Cost.** A second search in a batch that has such a step; not measured.
- **Test.** `LocalDatesTest.anEveningBetweenTwoAbuttingSpansBelongsToThatOfItsOwnDate`. One model changed both the engine and the reference.
