# An old stay with no end took in a later intensive care stay

- **Found by** a model testing the clients and readers.
- **How it showed.** A stay of 2015 with no end lasted for ever, and the admission and discharge of 2024 were lost.
- **Cause.** Any later intensive care visit counted as a ward of an open stay.
- **Fix.** It does so only within 90 days of the stay's last known date. That limit is a judgement: nothing in the rows tells the two apart.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `unfinished-stay-and-ward`.
