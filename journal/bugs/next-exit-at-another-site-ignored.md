# An exit at another site can lengthen a period

Our [fix for eras](era-never-certain.md) caused it; release 0.2.0 answers rightly.

- **Found by** a model testing [the fix for its first hole](exit-at-another-site-ignored.md), by reading. It then showed on a cluster.
- **How it showed.** One site has B on 2019-12-30, A from 2020-01-01 to 2020-01-02, and E at 2020-01-02T10:00Z. Another has E on 2020-01-02, a date alone. `"A" AND DURING ("B" LASTING UNTIL THE NEXT "E") FROM 0 DAYS BEFORE TO 0 DAYS AFTER ITS END` lacked the patient. Two zones did the same.
- **Cause.** `Polarity` held that more E can only shorten the period, so the first site's verdict stood. But an end that is earlier as an instant may be later by its local clock.
- **Fix.** Where ends may be dates alone, whatever sets the ends of united spans counts both ways.
- **Cost.** A patient whose exits lie at another site is asked about in a second round. Speed was not measured.
- **Why the random tests missed it.** Their events lay over twelve days, and all of a code's events at one site or scattered. It takes two exits within a day of each other, at two sites, while one of those holds everything else.
- **Tests.** `LocalDatesTest.anExitWithADateAloneAtAnotherSiteMayHoldMoreThanALaterTime`, and `StrayEventsTest`. That one gives each code one part, crowds three days with dates alone and five zones, and puts some events of one code at a second site. Its usual 2,500 seeds fail without either fix, and without the rule that a further span may shrink the one that holds a time. Its first form found only the first hole: half of its queries now ask what spans hold.

## The audit that followed

It found no third hole in `Polarity`. Longer runs of the random tests found [one in attrition](attrition-reads-half-a-patient.md). These are the places that pass over a patient or a site, and why each may.

| Place | Why it holds |
| --- | --- |
| `Select`, `Union`, `Keep`, `Count`, `Find`, `FindEnd`, `Not`, `Some` | They compare instants, which have one order. Ends that `FindEnd` reads are those of `ALL WITHIN`, with no dates. |
| `NarrowCount` | A further row, key or visit only adds to a count. A visit belongs to one site. The ends of what it counts, and `Birthday`, count both ways. |
| `Join`, `Clip` | Both ways, so any period that is a step is. |
| `United` | A further span can only remove a cut between runs, and lower a run's start by instant and by clock. |
| `Cover`, and `Extreme` of exits | They choose among ends, whose orders can disagree. Every such choice is under `Join`, or under `United` or `Cover` with date ends, and so counts both ways. An open end is the latest in both orders. |
| Required selectors | Only rows, counts of one or more, and tests that must all pass require one. No time and no negation does. |
| Focus, thinning, pieces, witnesses | They use only windows from a step's start to an event's start, which go by instants. Any other guard's events are sent whole. |
| Untracked and common selectors | Every site that knows the patient counts as holding them. |
