# A query over 16 KiB could outlast its time limit

**Found by** the fault checker (seeds 411 and 413), after which the manual gained an exception. A model that compared the manual with the promises listed it.

**How it showed.** While the ledger was away, such a query waited 7 s for the check of its token, whatever its `timeoutMs`.

**Cause.** Only the first 16 KiB of an unchecked request were read to find its limit.

**Fix.** The body is scanned as far as `timeoutMs`, and kept for the route. Unchecked bodies share a sixteenth of the heap, and one that does not fit is refused at once. The exception is gone.

**Cost.** That heap, and only while checks take over 20 ms.

**Test.** `GatewayTest.theCheckOfATokenEndsByTheLimitOfALargeBodyWhichIsThenStillWhole`.
