# Nested FIRSTs with ITS VALUE ended a gateway

- **Found by** a model testing the matching.
- **How it showed.** 30 levels of `FIRST (… AND ITS VALUE …)`, in 2,394 characters, were refused at the deadline. Planning went on until the gateway ran out of heap.
- **Cause.** The planner turns the guard into a filter, and a `FIRST` with a filter holds its step twice. The language counts that for a filter that is written, but this one comes later. The copies share their parts, but `EveryEvent` rebuilt both at each level, and no walk over a pattern checked for cancellation.
- **Fix.** `ValueFilters` counts what it has made, looking at each shared part once, and refuses over four million parts as `too_costly`. `EveryEvent` keeps shared parts shared. `Patterns.map`, which all rewrites use, checks for cancellation.
- **Not taken.** Answering at any depth would need cheap comparisons of equal copies, such as attrition makes. Interning would give those, but the planner tells a query's places apart by identity.
- **Cost.** From about 20 levels on the query is refused. Up to 26 were answered before, in seconds.
- **Test.** `NestingTest.stepsThatValuesDoubleAreCountedBeforeTheyArePlanned`.
