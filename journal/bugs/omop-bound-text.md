# `>1,000` beside 1000 was an exact number

- **Found by** a model trying faults from public reports.
- **How it showed.** It passed `<= 1000` and failed `> 1000`.
- **Cause.** Every comma was read as a decimal mark, few units were allowed after the number, and the sign was then dropped.
- **Fix.** `TextResults.boundOf` reads the number by either mark, with the code that reads values, and takes the sign if that is the row's number. MEDS's `text_value` is read likewise.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `bound-spellings`.
