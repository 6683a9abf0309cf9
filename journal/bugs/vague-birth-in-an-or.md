# A year of birth counted in a prefix or an OR, but not by its code

- **Found by** the developers, who had written it into the manual.
- **How it showed.** With 2005 at one site and 20 November 2005 at another, `"PERSON:*" THEN x` matched from 1 January, and `"PERSON:birth" THEN x` did not.
- **Cause.** Only a selector of that one code was analyzed as births.
- **Fix.** Any selector that names births, by a code or a prefix, now is. This was tried for `"*"` too and taken back: such a step is no plain chain, so sites could neither blur nor thin it, and would send every event of every patient. `"*"` stays open as a known issue. Mending it needs the plan to know that no site has a vague birth.
- **Cost.** Those selectors are no longer monotone, and their times are sent exactly. Speed not measured.
- **Test.** `LocalDatesTest.aYearOfBirthYieldsToAFullDateHoweverTheSelectorIsSpelled`; `aYearOfBirthYieldsToAFullDateAmongAllEvents` is expected to fail.
