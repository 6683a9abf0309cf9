# UNDER a qualified code changed the cohort of a 0.1.0 snapshot

- **Found by** a model testing the operator's tools.
- **How it showed.** `UNDER "ERA:SNOMED:1"` had 0 members before the upgrade and 147 after it, on one snapshot.
- **Cause.** The qualifier was stripped whatever the snapshot's rules.
- **Fix.** `Rules` now holds all that depends on them, and the first release has no qualifiers.
- **Cost.** None known.
- **Test.** `QueryTextTest.theFirstReleaseKnewNoQualifiers`.
