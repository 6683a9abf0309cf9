# A missing page of a manifest went unnoticed

- **Found by** a model reading the formats' specifications.
- **How it showed.** Without page 2 of 3 and its file, `--replace` removed a third of the patients.
- **Cause.** The check was content once some page had no `next` link.
- **Fix.** An export whose pages' names or links count past the pages that are there stops `--replace` and `--instead-of`.
- **Cost.** None. Pages with no numbers in either still cannot show a gap.
- **What was weighed.** Counting links does not help: with or without a middle page, there is one fewer than pages.
- **Test.** `PartForWholeTest.soDoesOneThatLacksAPageOfItsManifest`.
