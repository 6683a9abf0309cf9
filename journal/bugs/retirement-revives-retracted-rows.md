# After `retire-site`, a dealt load brought retracted rows back

- **Found by** a model testing the operator's tools.
- **How it showed.** A dealt row was retracted, and its site retired. A delta of another patient put the row at another site.
- **Cause.** Another list of sites deals all rows anew, and only the site that holds a correction can leave its row out.
- **Fix.** A load stops if the last deal of its source, or of the one that it replaces, had a site that is now gone. The folder notes the sites, and so does each site that pledged a share, in case the folder is lost. A source last dealt by 0.4.0 has only the folder. If that is lost, the command asks the ledger for all retired sites, and stops if there is one or it may not ask.
- **Cost.** One stop for each dealt source after a retirement.
- **What was weighed.** The folder could keep the corrected ids, but would lack those made after its last load. Its notes on each site cannot say who took part, since they outlive the site; the note of the deal can.
- **Test.** `LoadAfterLossTest`. Its deal of 0.4.0 is one whose pledges a proxy swallows.
