# AS OF brought back a birth of a year alone

- **Found by** a model testing the core of a query.
- **How it showed.** A child born on 20 November, of whom another site knew only the year, was born, aged 0 and present `AS OF` 30 June.
- **Cause.** Sites hid the exact birth, so nothing overruled the vague one.
- **Fix.** A plan can ask for the births that `AS OF` hides (`Selector.Hidden`). They overrule vague ones in steps, in `"*"`, in `AGE` and in the breakdown, and are never a match themselves. Whoever is left with no event has no `TODAY`.
- **What else was weighed.** Leaving all births uncut at the sites would have given the unborn a negative age, and changed what an old gateway's plan means. A count also assumed that whoever has a birth has one that counts, which no longer holds.
- **Cost.** Under `AS OF`, ages read births twice, and a query that starts with `TODAY` is planned in the three forms that `"*"` has. With a site missing, someone with only a vague birth is no longer a certain member. The time was not measured.
- **Test.** `RewritesTest.aVagueBirthYieldsToOneThatAsOfHides`. The same model changed the reference.
