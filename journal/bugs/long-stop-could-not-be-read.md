# A long stop could not be read

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** After 200,000 corrections, a renumbered extract could not be loaded, even with `--yes`. The command said that the reply was cut off, and that it could reach no replica.

**Cause.** The stop is one JSON text with a line for each correction. Jackson refuses a text of over 20 million characters, and the client takes any JSON that it cannot parse for a cut reply.

**Fix.** The client puts no limit on a text's length. It has the whole reply in its heap by then, so the limit protected nothing.

**Cost.** None.

**Test.** `LargeAnswerTest.aLoadsStopIsReadHoweverLongItIs`.
