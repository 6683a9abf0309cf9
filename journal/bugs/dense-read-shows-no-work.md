# A site that was reading one dense patient was named as missing

- **Found by** a model that measured `AS WRITTEN` on a patient of 200,000 amended rows.
- **How it showed.** The query needs 5 to 7 s. With a limit of 4 s, two tries of two got `incomplete` and named the working site. With 3 s, the site once went on for a second after the deadline.
- **Cause.** A site shows that it works, and notices that a query has ended, only where its code asks whether it is cancelled. Nothing asked while a selector's events were read, which for this patient took over a second.
- **Fix.** `EventScan` asks at each block of 64 rows, and `EventRows` as it joins a row's events.
- **Cost.** That question, in queries that read more of an event than its time. Not measured.
- **Test.** `EventStoreTest.readingOnePatientsEventsStopsSoonAfterItIsCancelled`.
