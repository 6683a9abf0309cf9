# Comparisons stacked on a long list took the square of their number

- **Found by** a model testing limits, whose query got `incomplete` from two idle sites. Another found the cause.
- **How it showed.** 127 comparisons on a name for 100,000 codes took 33 s.
- **Cause.** For each comparison and each code, the whole stack of filters was hashed.
- **Fix.** Filters are looked up by identity (`FilteredRanges.restrict`). It costs nothing.
- **Test.** `ReadCacheTest.aStackOfFiltersOnAListTakesTimeInProportionToItsHeight`, which went from 39 s to 0.2 s.
