# During a pause, an erased patient stayed in the gateways' totals

- **Found by** a model testing 0.6.0.
- **How it showed.** A search found one patient's free-text code 15 minutes after their erasure, and after a restart of the gateway.
- **Cause.** Totals were replaced only by new ones, which a paused site does not send.
- **Fix.** Totals carry a number that grows when their site erases someone. A paused replica whose number is higher refuses with its own code, and the gateway then drops that site's totals. The network's count of erasures would have needed no new field, but any erasure anywhere would then have cost a paused site its bound.
- **Cost.** Answers then have a looser upper bound, and searches name the site as missing. A site that goes down before it is next asked, which is within ten minutes, keeps its totals until it is back.
- **Test.** `HospitalTest.thePausedSitesTotalsGoOnceItHasErasedAPatientAndNoSooner`.
