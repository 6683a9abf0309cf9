# An unreadable label was taken for none, and a failed scratch folder gave 500

- **Found by** a model testing disk faults and one that mended the log, both by reading.
- **Cause.** `Files.exists` is false on an I/O error, so a labelled folder could have to prove itself like one of 0.1.0. And a load made its scratch folder outside the code that turns disk errors into 503.
- **Fix.** Only a label that is known to be absent is none; the start fails otherwise. The load gets 503, and may be sent again.
- **Cost.** None.
- **Tests.** `ForeignFolderTest.aLabelThatCannotBeReadIsNotTakenForNone` and `ScratchFolderTest`.
