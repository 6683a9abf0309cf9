# A span at another site did not end a period

**Found by** the fault checker's seed 1200, as a wrong complete answer. No fault was needed. **Our [fix for eras](era-never-certain.md) caused it**; release 0.2.0 answers rightly.

**How it showed.** `BY DAY; "C" AND NOT DURING ("D" LASTING UNTIL THE END OF "B")` lacked a member who had C and D at one site, and B at another. Without `NOT` it had a false member, who was also certain while that site was missing.

**Cause.** `Polarity` held that more spans can only make the end of the one that holds a time later. But an exit that finds no span never comes, so the first span makes it earlier. B thus seemed unable to help, and the verdict of the site that had C stood. The mistake was old, and harmless while every period counted as changing both ways.

**Fix.** Such an edge moves both ways, if what stands in for a missing span lies on the side to which more spans move it.

The same fix for eras had [a second hole](next-exit-at-another-site-ignored.md), which those mended tests also missed.

**Cost.** Nobody whom a missing site knows is certain by such a period. Speed was not measured.

**Why the random tests missed it.** Three reasons, and all are mended.

- Their stores guessed 1 or 100 events a patient for each selector, so nearly every query counted as dense, and sites seldom gave their own verdicts. Most real queries are sparse. Half of the stores now are.
- Their queries were long and had few codes, so each code could both add and undo a match anyway. `queryOfSeparateCodes` gives each one part.
- Their events were scattered, so a patient seldom had all of one code at one site.

With only the first mended, 12,000 seeds passed. With all three, the usual 2,500 fail; and with the fix 15,000 pass.

**Wrong guesses.** The patient's own events gave the right answer, on a cluster and in memory, and so did all of the snapshot's in memory. We therefore blamed the store, and a corrected row's end. Shrinking the data on a real cluster left three events and one round.

**Tests.** `LocalDatesTest.aSpanAtAnotherSiteEndsAPeriodThatWouldBeOpenWithoutIt`, `StudyFormsTest` and `StrayEventsTest`.
