# A date alone stayed before a timed end of the day before

- **Found by** a model running studies as a researcher would.
- **How it showed.** A diagnosis of 2 March was `DURING` a visit that ended at 19:00 on 1 March in Los Angeles.
- **Cause.** `DatesAlone` learnt only starts.
- **Fix.** It learns timed ends too.
- **Cost.** None; a move changes no id.
- **Test.** The case `date-after-timed-end`.
