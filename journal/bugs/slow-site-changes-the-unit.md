# A slow or missing site changed a blurred token's unit

- **Found by** a model testing the fix of [the rare unit](rare-unit-is-miscounted.md), before it was released.
- **How it showed.** mg/dL was common at one site only. When that site paused for five seconds, a `counts` token got a complete count "in any unit", where the same snapshot had given "fewer than 11" in mg/dL. When it was down, and the others' rare units were mixed, the query was refused for good, though it had asked to wait.
- **Cause.** The round that chooses units has half of the query's time, and its census was taken as final though a site was missing from it.
- **Fix.** Rare units are refused as mixed only when all sites have answered. If the query's own census shows a common unit where "any unit" was used, the gateway runs it again in that unit.
- **Cost.** A second run, only after a site has missed the first round. It turns on what is common, so its time tells of nothing rare.
- **Wrong guess.** The first script had two common units at the slow site. Another fix had just made that a refusal, and it left the case of one common unit.
- **Tests.** `LateUnitsTest`, and `DataChecksTest.mixedRareUnitsAreRefusedUnlessASiteIsMissing`.
