# A discharge lay before a ward that came in a later load

- **Found by** reading the code, and then shown by its test.
- **How it showed.** A discharge with a date alone stayed at 00:00 when a later delta brought a ward with no code that began on that date, or a timed result in that ward. A first load puts it a second after them.
- **Cause.** The site orders dates by stored events, and [such a ward has none](ward-with-no-code.md). Only the ward's own dates alone followed its memo.
- **Fix.** The discharge follows the memos of its stay, on and back (`UnseenWards.afterItsWards`).
- **Cost.** A FHIR delta near a discharge with a date alone reads the source's memos of such wards. Not measured.
- **Test.** `ChangedLaterTest.aDischargeFollowsAWardWithNoCode`.
