# A refused write told the ledger its pseudonyms

- **Found by** a model checking a record of requests against the promises.
- **How it showed.** A small file was refused for a conflict, and the ledger then listed its 100 patients at that site. With the site down they were undetermined.
- **Cause.** Patients were numbered before the batch was judged, and only large loads erased them afterwards.
- **Fix.** A batch that has a new patient is judged first (`EventStore.conflictIn`), and numbers nobody if it is refused. Entries of formats 1 and 2 replay as they did, since the ledger already has their numbers.
- **Cost.** A write with a new patient looks its ids up twice. Not measured separately.
- **Test.** `SiteStateTest.aRefusedWriteNumbersNoPatientUnlessAnEarlierReleaseLoggedIt`.
