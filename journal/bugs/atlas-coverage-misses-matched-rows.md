# Coverage missed rows that an ATLAS definition matched

- **Found by** a model testing a wide network.
- **How it showed.** A site whose `concept` table gave the concept another code had 5 members, a coverage of none, and the concept as unmatched.
- **Cause.** The definition finds rows by their concept's id, while coverage and probes went by its code.
- **Fix.** `RowsById` notes in which tables each code is looked for by id. Those rows count for its coverage, and as a match.
- **What else was weighed.** One probe of the code or the id would have lost its filter for a blurred token, and matched every event. So the ids have probes of their own.
- **Cost.** More probes in a plan, and each `UNDER`'s ids travel once more. That was not measured.
- **Test.** `RewritesTest.aConceptThatIsFoundByItsIdIsNotUnmatched`. `AbridgedPlansTest` had expected the bug: its unmatched set held an id that a row had. That set now has another id.
