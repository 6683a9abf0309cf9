# An export lost a local date over 18 hours from its time

- **Found by** a model testing the clients.
- **How it showed.** The copy answered `BY DAY` queries differently.
- **Cause.** No offset from UTC reaches such a date, so UTC was written.
- **Fix.** Such a time or end is written `2024-01-11T19:00:00Z on 2024-01-10`, which every way in reads.
- **Cost.** 0.2.0 refuses such a row.
- **Test.** The case `export-far-local-date`.
