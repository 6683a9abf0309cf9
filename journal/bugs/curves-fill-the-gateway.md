# A hundred survival curves ended both gateways

- **Found by** a model reviewing the design.
- **How it showed.** One query with 100 `REPORT TIME TO` over 300,000 members gave "cannot reach any gateway". The client's move to the second gateway ended that one too.
- **Cause.** Each of the 256 ranges kept an object for each report and day, and ranges were summed only at the end. Within one range nearly every member leaves on another day, so that was an object for each member and curve: 30 million. Only members were charged to the query's account.
- **Fix.** A part's ranges share one `Curves`, which counts by day in primitive maps, and charges each new day as it appears. `Findings.heapBytes` covers members and curves, and everyone who keeps findings is charged that. The writer sorts one curve at a time.
- **Rejected.** Charging the old tables would have kept the gateway alive, but refused a study of an ordinary size for good.
- **What failed.** At first, curves that could never fit were refused as a passing shortage, and the command tried for 46 s. A request that grows in pieces never asks for more than the whole budget at once. It is now `too_costly` if it runs short while it holds three quarters.
- **Cost.** A lock for each member and curve; not timed. A query whose curves have more days in all than the gateway has room for, at 128 bytes each in every part, is refused.
- **Test.** `SmallGatewayTest`. Without the fix its gateway dies in the first case.
