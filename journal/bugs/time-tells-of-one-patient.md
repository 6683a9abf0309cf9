# A query's time told a `counts` token of one patient

- **Found by** a model testing [the fix to the metrics](metrics-undo-blurring.md).
- **How it showed.** `"RARE" SINCE date THEN "DRUG"` was slower if the one patient passed the filter, so halving could find the date.
- **Cause.** Further rounds, and the work in them, took place only for that patient.
- **Fix.** Such a token's query calls every site in every round that its plan could need. It also pauses for 0 to 100 ms at random. The pause comes first, or a short `timeoutMs` would time the work.
- **Wrong guess.** That the round was the signal. On one machine, equal rounds left it all: it is the work on the patient. They stay, since a call between hospitals takes far longer.
- **Cost.** 50 ms on average, and up to six rounds to all sites, for such tokens alone.
- **Left.** The pause does not hide the work on a patient of very many events. A `status` token still reads a node's CPU time. Neither was tried. [Long queries and free attempts](many-guards-outlast-the-pause.md) were mended later.
- **Test.** `RequestsTest.aBlurredQueryMakesTheSameCallsWhateverThePatientsHave`. `DisclosureTest` checks the pause's spread, and `BlurredPauseTest` that the gateway takes it before it asks a site.

Three sites on one busy machine, by the client's clock. Each cell has the pairs, of 120, in which the matching query was slower, and the median difference.

| Query | Before | Equal rounds | And the pause |
| --- | --- | --- | --- |
| `THEN` | 91; 1.8 ms | 79; 2.2 ms | 62; 0.7 ms |
| The selector alone | 63; 0.1 ms | 58; -0.1 ms | 55; -2.5 ms |
| With a breakdown | 115; 1.6 ms | 97; 1.6 ms | 62; 0.9 ms |
| With a report | 116; 2.2 ms | 93; 1.2 ms | 64; 2.9 ms |
| With 59 guards | 99; 1.4 ms | 78; 2.2 ms | 59; -0.5 ms |
