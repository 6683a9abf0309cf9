# Checking the fourth release

A model that wrote none of the product listed [the promises](../docs/promises.md), and wrote a second recorder and judge for them. That one is not in the repository.
It adds what the history checker leaves out: saved definitions, reports, rows by site, chosen sites and `newSince`.

Its runs on the final commit are not made yet.
