# A correction of a removed row got 200 and missed

- **Found by** a model testing loads.
- **How it showed.** A retraction got 503 while a dealt load renumbered its row. The retry got 200, and the row stayed live under its new id.
- **Cause.** Nothing remembered an id that a load had removed.
- **Fix.** Each such id leaves a trace, also under `--instead-of`, and its correction gets 409. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** A look-up and a stored retraction for each removed event, so a renumbered extract writes twice the rows. That was not timed. An old export that has a removed row is refused as an event file.
- **Test.** `CorrectionsHoldTest.theIdOfARowThatWasRenumberedIsRefused`.
