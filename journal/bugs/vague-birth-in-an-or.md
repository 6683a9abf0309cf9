# A year of birth counted in a prefix or an OR, but not by its code

- **Found by** the developers, who had written it into the manual.
- **How it showed.** With 2005 at one site and 20 November 2005 at another, `"PERSON:*" THEN x` matched from 1 January, and `"PERSON:birth" THEN x` did not.
- **Cause.** Only a selector of that one code was analyzed as births.
- **Fix.** Any selector that names births, by a code or a prefix, now is. For `"*"` the planner splits the patients by the births that they have (`EveryEvent`). Only those with births of two precisions get the exact form, and the others the plain one. A monotone pattern also runs without vague births, which keeps its certain members while a site is missing.
- **Cost.** Selectors that name births are no longer monotone, and their times are sent exactly. A pattern with `"*"` has up to three units and four of presence, and patients with two precisions send all its instants. On 4 million synthetic events at three sites, four queries with `"*"` like the workload's sent 4 to 8 KB more: 207 KB for 202 at a gap between any events, and 15 KB for 7 at the cheapest. Their CPU was 0.4 to 1.2 times that before, on a machine too busy for this to show a difference. A monotone one is matched twice at home. The benchmark was not run.
- **Test.** `LocalDatesTest.aYearOfBirthYieldsToAFullDateHoweverTheSelectorIsSpelled`, `aYearOfBirthYieldsToAFullDateAmongAllEvents` and `aMatchOfAllEventsIsCertainUnlessItNeedsAVagueBirth`; the case `vague-birth-among-all`.
- **What failed.** Giving everyone the exact form of `"*"` was tried and taken back: sites could neither blur nor thin it, and sent every event of every patient.
