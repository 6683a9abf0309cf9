# An exit at another site can lengthen a period

**Open.** Our [fix for eras](era-never-certain.md) caused it; release 0.2.0 answers rightly.

- **Found by** a model testing [the fix for its first hole](exit-at-another-site-ignored.md), by reading. It then showed on a cluster.
- **How it shows.** One site has B on 2019-12-30, A from 2020-01-01 to 2020-01-02, and E at 2020-01-02T10:00Z. Another has E on 2020-01-02, a date alone. The query is `"A" AND DURING ("B" LASTING UNTIL THE NEXT "E") FROM 0 DAYS BEFORE TO 0 DAYS AFTER ITS END`. Two zones do the same.
- **Cause.** `Polarity` holds that more E can only shorten the period, so the first site's verdict stands. But an end that is earlier as an instant may be later by its local clock.
- **Tried.** In `Polarity`, `Op.United` passes `either` for its ends if it `hasDateEnds`. With that the cluster answered rightly. It is not included, since the whole of CI has not passed on it.
- **Test.** None yet. A case in `LocalDatesTest` fails without that change only if each site has an even number of events, so that its codes count as rare.
