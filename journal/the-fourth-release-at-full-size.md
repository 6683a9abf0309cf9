# The fourth release at full size

## The question

In [the last run](behind-wide-queries.md), the 14 slowest everyday queries were all lists and exports. They have since been rebuilt, and the order of queries and the write path changed too.

**Did that shorten the tail at full size, and what sets it now?** One machine cannot say. Its cohorts are thirty times smaller, and it has no link for a list to fill.

The layout is the brief's own, since these are also the release's figures. A smaller one would have smaller lists.

The first steps were worse than the last run's, which raised a second question: **is that the code or the machines?** So `633ca0b1` then ran on the same machines and data, with the same queries.
