# A patient whom 0.2.0 stored with padding became two at the upgrade

**Mended at the sites that have the patient. Open elsewhere.**

- **Found by** a model testing the fix of [padded writes](padded-write-doubled.md).
- **How it showed.** A feed wrote its patient with a no-break space. After the upgrade its new events went to the trimmed name, so `a THEN b` missed him and `a AND NOT b` took him.
- **Cause.** Writes are now trimmed, and `FormerSpellings` looked only for the event's id.
- **Fix.** A write keeps the patient's spelling that its event has, or else that which the site's patient table has, 0.2.0's before 0.1.0's. Normal text is never respelt, so a correction can join the two.
- **Still open.** A site that has never had the patient stores the normal name, and so do files and data sets. So a FHIR delta splits him, until the whole export is loaded with `--replace`. A site has no call that looks a name up at the ledger, and none was tried.
- **Not taken.** Undoing the trimming brings back [two patients for one text](padding-splits-patient.md), on new clusters too. Refusing an unknown padded patient stops feeds that worked.
- **Cost.** One look-up in the patient table for each event whose text is not normal.
- **Test.** `WritePathTest.aPatientKeepsTheSpellingUnderWhichTheSiteHasThem`. `aPaddedPatientIsTheSameAtASiteThatIsNewToThem` is marked as a known bug.
