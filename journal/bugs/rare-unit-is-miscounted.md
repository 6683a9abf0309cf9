# A blurred token's comparison took mmol/L for mg/dL

- **Found by** a model testing the clients and roles. The manual had stated it as a limit.
- **How it showed.** Four sites each had ten glucose results of 5.5 mmol/L. A `counts` token was told that about 40 patients had one `< 70`. Other tokens were refused.
- **Cause.** For that token, the check of units saw only those that are common at one site, but the comparison read all. What is rare at each site is not rare in a network.
- **Fix.** The gateway first asks the sites for the common units alone, and analyzes the text again with that unit in each open place (`OpenUnits`). So the plan and the reading agree, and neither turns on a rare unit. With no common unit, the reading says "in any unit". The sites then send how many patients each code has in each unit, and the query is refused if two units reach the code's secret number over the network. The noise still goes by the text as written.
- **Cost.** One more round for a blurred comparison that names no unit, and new fields in version 8 of the plan's records.
- **What we rejected.** A threshold over the network alone leaves up to 20 patients miscounted. Running again only when a rare unit exists would tell of it by the time taken. Refusing whenever no unit is common would refuse every rare test.
- **Limit.** A site sends the first 512 pairs of a code and a unit. Mixed units beyond those are not refused, though the reading stays true.
- **Test.** `RareAtEachSiteTest`, on five sites.
- **What failed.** At first a comparison that was given "any unit" lost its note, since the checks pass over a written `ANY UNIT`. An older test of searches caught that.
