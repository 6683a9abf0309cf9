# Under AS WRITTEN, a mistyped exclusion was not listed

- **Found by** a model testing a wide network.
- **How it showed.** `AS WRITTEN; (a OR b) EXCEPT "typo"` removed nobody, and had no unmatched code and no coverage of it.
- **Cause.** The flattener noted only the accepted side of a set of whole codes.
- **Fix.** It notes both.
- **Cost.** An ATLAS definition also probes its excluded concepts, which count towards the 1,000 codes of `coverage`.
- **Test.** `RewritesTest.aMistypedExclusionIsListedAsWrittenToo`.
