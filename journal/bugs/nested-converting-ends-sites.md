# Conversions in nested EXCEPTs froze or ended every site

- **Found by** a model testing the stated limits.
- **How it showed.** A count of 1,600 characters, with `CONVERTING` in each of 26 nested `EXCEPT`s, ended both sites for lack of heap. With 14 levels of five conversions, the work went on for minutes after the deadline. Any token could send it.
- **Cause.** A comparison after k conversions became k + 1 comparisons, each of a copy of all that lay below it. The copies were shared objects, so building them was quick, but every later walk took all (k + 1)^depth paths. This happened at the site, after every limit had been checked.
- **Fix.** `StoredComparisons` moves comparisons down to the parts that convert nothing, and copies only those. A filter commutes with `OR`, with other filters and with the accepted side of `EXCEPT`, so the events are the same, and no copy holds another. What is left grows as parts times units times filters, and is counted as it is built: past a million, the query is refused.
- **What else was weighed.** Remembering visited parts in `Selectors.has` would only have moved the blow-up to hashing and to the store. Taking the rejected side out of the copies mends the reported text, but not `((a CONVERTING … OR b) EXCEPT …) > 5`, which the test also has. A new kind of selector with a threshold for each unit was not needed.
- **Cost.** None is known. The store gets comparisons of the same kinds as before.
- **Test.** `RewritesTest.conversionsInNestedExceptsDoNotMultiply`.
