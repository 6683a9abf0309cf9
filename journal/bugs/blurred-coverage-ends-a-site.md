# Coverage for a blurred token ended all of a site's replicas

- **Found by** a model testing the limits.
- **How it showed.** Coverage of 60 prefixes, each over the same 8,000 rare codes, ran three replicas out of heap.
- **Cause.** Each selector's table of patients by code and month was limited to 25 MB, but `CodeCoverage` held all of them until the last was done.
- **Fix.** It finishes each selector of several codes before it starts the next, and keeps only the result. Single codes, whose tables are tiny, still run together.
- **Cost.** For that token, such selectors share the cores by patients only.
- **Test.** `CodeCoverageTest`.
