# A delta's `--decimal` turns a text that its own export had settled

- **Found by** a model testing the fixes to loading.
- **How it shows.** An export has `250,000` beside a cell `1.5`. A delta with `<0,5` and `--decimal comma` makes it 250, with a remark. On rows that 0.4.0 kept there is no remark.
- **Cause.** `TextMarks.doubtsEarlier` heeds the later text before it asks whether other numbers bore the reading out.
- **Fix.** An option that names the other mark first fixes the earlier reading, if all of the source's earlier numbers bore it out. It was never released.
- **What failed.** At first any such option fixed the reading, even with no text of its own. `KeptRowsTest` showed that a later delta then lost its stop.
- **Still open, with no test.** On rows that 0.4.0 kept, the text is still turned.
- **Cost.** If the source then has texts with both marks, later ones with two readings need `--decimal`.
- **Test.** The case `delta-turns-borne-out-text`.
