# One query within the limits ended replicas or a gateway

**Found by** a model testing crashes, limits and access.

**How it showed.** A prefix of 200,000 characters under a name that was doubled 16 times ended every replica that was asked. A long code in 10,000 `WHERE … IN` ended the gateway, and so did 25,000 comparisons of a prefix from a `counts` token.

**Cause.** The limits counted codes with names expanded, but not their length. For a blurred token each comparison became a list of up to 1,000 common codes.

**Fix.** A query may have 32 MiB of code text with its names expanded. A limit on one code's length was the first idea, but a million uses of 256 characters are still 512 MB at a replica. The probes of a blurred query shared 100,000 codes, and [now list none](lagging-totals-mix-units.md).

**Cost.** A new limit, of 33 bytes a code at the million codes that were already the most.

**Test.** `LimitsTest.longCodesCountWhereverTheirNameIsUsed`, `BlurredProbesTest`.
