# Nested EXCEPTs on a row of two codes took exponential time

- **Found by** a model looking for the same mistake as in [nested conversions](nested-converting-ends-sites.md).
- **How it showed.** On a site with one row of two codes, `((("A" > 1) OR ("B" > 1.5)) EXCEPT …)` took 0.2 s at 28 levels, and missed a deadline of 4 s at 40. The walk has no check for cancellation.
- **Cause.** Each level asked the next under each of the row's codes. The results were remembered, so building the filter was quick, but testing a value against it took every path. Without comparisons they fold to constants, which hid this.
- **Fix.** `RowCodeTests` asks an inner `EXCEPT` once for the row. It removes all of a row's events or none, so "some code passes `a EXCEPT b`" is "some code passes a, and none passes b". The filter now grows with the square of the depth.
- **What else was weighed.** Remembering results while testing would have needed a change in each of the walks over a filter, and a table for each row.
- **Cost.** An `EXCEPT` of a long `OR` of `EXCEPT`s looks at each branch, where it searched by code. That was not measured.
- **Test.** `NestedExceptTest`, which also compares 200 random nestings with a scan.
