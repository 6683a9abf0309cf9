# A loader that stalled at one hospital made other hospitals' loads fail

**Found by** a model testing crashes, limits and access.

**How it showed.** Site a sent half of its ids to `shared-ids`, and site b's load failed after 92 s.

**Cause.** The gateway's one turn was taken before the body was read.

**Fix.** The body is read first, charged to its token's share of the query memory. The turn covers only the comparison.

**Cost.** Such a request can get `short_of_memory`.

**Test.** `StalledLoaderTest`.
