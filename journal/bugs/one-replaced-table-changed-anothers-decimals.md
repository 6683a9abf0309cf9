# Replacing one table changed another's decimals

**Found by** a model testing this release's changes to loads. No release had it.

**How it showed.** After `--replace` of the visits alone, a delta with the text `<0,5` turned an earlier `>150,000` into `>150`.

**Cause.** Every `--replace` forgot which decimal marks the source's texts had shown, even if their table stayed. The delta's comma was then the only one.

**Fix.** They are forgotten only when no earlier row stays.

**Cost.** A source that changes its mark must replace all its tables, or give `--decimal`.

**Test.** `KeptRowsTest.theDecimalMarksOfOneTableOutlastTheReplacingOfAnother`.
