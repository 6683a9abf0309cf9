# A `recruit` token got no list, and was told one patient's code and unit at another hospital

- **Found by** a model testing 0.6.0.
- **How it showed.** A `counts` token counted a definition with no unit. The hospital's fetch got 400, which named a rare code and its unit.
- **Cause.** The list was run as for `members`, which refuses mixed units and says why.
- **Fix.** A refusal of a list names nothing stored. If an exact run finds mixed units, only a blurred token can have counted the list, so it is run again in the common units, as that count was. Choosing those from the start would have changed lists that an exact token had counted.
- **Cost.** Two more runs, for such a definition alone.
- **Test.** `StudiesTest.aRecruiterGetsTheListThatWasCountedAndIsToldOfNoRareUnit`.
