# In MEDS, a visit took the next visit's departure

**Found by** a model testing 0.6.0.

**How it showed.** A patient who left at 00:00 and came back that day had a visit of 22 hours. Two visits whose departures were recorded just before their arrivals gave one of four months.

**Cause.** A midnight is a date alone, which as a departure came last on its day. Arrivals were paired forwards at any distance before reversed pairs were looked for.

**Fix.** `StrayDepartures` comes first, and goes by the rule that arrivals and departures take turns. A departure at midnight moves to the front of its day if the patient is still there and it is not needed where it is. A run of departures that each come within a day before an arrival is paired so, if nobody is waiting for the first and no departure is left for the last.

**What is still a guess.** An arrival that never ended, followed by a reversed pair, looks just like a long stay and a return. Nothing in the rows tells them apart.

**Cost.** The spans of such visits get other ids, which are tied to those of 0.6.0.

**Test.** The last four examples of `meds-rules.txt`.
