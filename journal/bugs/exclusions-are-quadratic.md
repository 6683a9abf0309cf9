# Rare exclusions took time in the square of a patient's events

- **Found by** a model testing the engine of 0.6.0.
- **How it showed.** A hundred exclusions that a patient of 200,000 events never had took over 30 s of a core. The work went on after the query's time had run out.
- **Cause.** Each time that a step moved, each guard scanned back to its last instant, or to the start of the history.
- **Fix.** On a history of over 512 places, a guard keeps what it found until its cursor passes one of its instants. Those scans also check for cancellation. Shorter histories, which are nearly all, take the plain scan.
- **Test.** `DenseHistoriesTest.aRareExclusionIsNotSoughtAgainForEveryStep`.
