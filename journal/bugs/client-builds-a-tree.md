# The Java client ran out of heap on large cohorts

- **Found by** the benchmark, at full size.
- **How it showed.** `bench` died, and queries with index dates were still out after 60 s.
- **Cause.** The client held the whole body, and then a tree with several objects for each member.
- **Fix.** It parses the body as it arrives, and packs members and index instants as UTF-8 behind read-only nodes (`PackedJson`). `query --json` streams them out.
- **Cost.** The lists in `body()` cannot be changed. The client still holds the cohort, as its API demands. The run at full size was not repeated.
- **Test.** `LargeAnswerTest`: a million members with their index, in a heap of 128 MB.
