# Two rows that bear on each other came in two loads

- **Found by** a model testing the operator's tools, in four forms.
- **How it showed.** Each load exited 0. A MEDS stay never got the discharge of the next month. Two rows of one time in intensive care gave two transfers. A row with no date was lost if its visit came later, and a placeholder date stayed if the birth did. A MEDS row with no time was lost, or took a delta's first date.
- **Cause.** The command pairs and dates by one load's rows. Only some such rows told the site what they lacked, and none left a trace for the load that would bring it.
- **Fix.** One mechanism for all: a row says what it awaits (`Awaited`), and that is stored as a memo. The site stops a load whose rows await a stored event, or whose events a stored memo awaits (`AwaitedRows`). It also compares new transfers and births with the stored events, and stops if a transfer goes that stood for a row which stays.
- **What a tester found then.** A retracted transfer was not seen, so the other row gave it again; the other events of its row now count for it. And a month or year that had taken its visit's date stayed when the visit moved; it now leaves a memo with that date.
- **Rejected.** Completing the stored event at the site. Its id is a hash of its row, which the site cannot read again.
- **Cost.** Such a delta now needs the other row beside it, or `--replace`: monthly MEDS parts do whenever a stay crosses a month. One memo for each waiting row, and a notice for each MEDS discharge, row with no time and transfer. Time not measured.
- **Test.** `RowsInTwoLoadsTest`.
