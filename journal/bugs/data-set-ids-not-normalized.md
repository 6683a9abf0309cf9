# One pseudonym with an accent was two patients

- **Found by** a model testing input formats.
- **How it showed.** The same bytes in an OMOP table and in an event file gave two patients and two codes.
- **Cause.** Only event files and HTTP normalized text.
- **Fix.** `Entry` and `Fact`, through which every data set passes, normalize patients, visits, codes, units and tags. So does the vocabulary.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `data-set-accents`.
