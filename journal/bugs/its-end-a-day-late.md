# On dates alone, ITS END was a day late

- **Found by** a model running studies from start to finish.
- **How it showed.** Stays of at most one day were 0 people in GiBleed, where 785 are right, and person-years were a day too long for each period. West of UTC, `DURING` also missed the evening of a span's last date, and east of it took in the next morning.
- **Cause.** An end that is a date alone was one instant, 23:59:59 UTC, whatever it was compared with. The reference did the same.
- **Fix.** Rows that need it now carry a dating: whether each edge is a date alone, and its local time. Every comparison with an end that is a date alone goes by local clocks, and others by instants as before. Snapshots of earlier releases keep their rules. GiBleed now gives 785 people and 3.57 person-years, as it does by day. One instant for each end cannot serve: the two orders disagree across zones. So united spans keep all their ends, which keeps `DURING` monotone. A single order by local date and then instant was rejected, since it turns two timed events of different zones around.
- **Cost.** A step with `AGE`, `DURING`, `ITS END`, `ENDING` or a span's place, and the first step of an export, is read as whole rows and not as bare instants, and sends one or two more numbers a row. `BY DAY` and ATLAS read no more than before. The records of `summaries.v2` go from version 4 to 5. On 10 million synthetic events at three sites, a `DURING` sent 1.7 times the bytes of c98a0e6e, `AGE` 1.5 to 1.8 times, and a breakdown 1.3 to 1.9 times. `"LOINC:*" AND AGE >= 65` sent 4.8 times, until a site dropped the rows that repeat; that was not measured again. The machine was too busy for times to be compared. `IN THE SAME SPAN OF` is no longer monotone without `BY DAY`, so an incomplete answer is certain of fewer members. In a window of hours, a local time of day is a stated guess, as offsets are not stored.
- **Test.** `LocalDatesTest`; `StudyFormsTest.byDayChangesNothingWhereEveryTimeIsADateAlone`; `SnapshotRulesTest` for the ledger's replay.
