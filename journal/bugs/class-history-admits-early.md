# A pre-admission dated a stay weeks too early

- **Found by** a model testing the readers of files.
- **How it showed.** The admission lay 40 days before `period.start`.
- **Cause.** The rule that a stay begins when its earlier classes end had no lower limit. No release had it.
- **Fix.** A class that ended before the period dates nothing. No cost.
- **Test.** "But never before its period" in `fhir-rules.txt`.
