# A waiting query asked nothing again while any missing site was down

- **Found by** a model checking the promises under faults, twice.
- **How it showed.** Sites b and c were down, and `waitMs` was 25 s. Site b returned after 7 s, and the answer 18 s later still named it, with the old bounds. If c was retired during a wait, the request waited to its end and had no `lostSites`.
- **Cause.** `Waiting.answer` asked again only once no missing site was down.
- **Fix.** It asks again at once when one of them returns, and with growing pauses while one is up. Every 3 s it looks the snapshot up, which tells of a site that is lost for good.
- **Rejected.** A whole query every 10 s, which would load the other sites and the audit trail for an hour.
- **Cost.** One call to the ledger every 3 s for each waiting request.
- **Tests.** `HeldAnswersTest.aWaitUsesASiteThatReturnsWhileAnotherStaysDown` and `aWaitEndsWhenASiteThatIsDownIsRetired`.
