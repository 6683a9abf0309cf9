# The text `99213,99214` made `1.025` a thousand times too large

- **Found by** a model testing the fixes of the readers. No release had this.
- **How it showed.** A delta with that text changed another patient's stored result.
- **Cause.** [The earlier fix](one-text-flips-decimal-mark.md) doubted only lists of numbers under 100.
- **Fix.** No bare digits around a comma prove a mark, unless they begin with `0,`. The doubt no longer stops a file with semicolons, whose commas are decimal either way.
- **Cost.** A bare `120,5` settles nothing now, so a few more loads stop for `--decimal`.
- **Test.** `WrittenResultsTest.norDoesAListOfLongerCodes`, and the next.
