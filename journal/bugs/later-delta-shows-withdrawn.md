# A withdrawn patient who came after a change of `--ids` was listed

- **Found by** a model testing the operator's tools.
- **How it showed.** `early` withdrew, and a source that lacked them changed to local ids. A later delta brought them, and answers listed `local:a:early`.
- **Cause.** Later loads were set only against erasures, since a site cannot tell who is hidden.
- **Fix.** A source that has changed its ids has the ledger compare both names of each new patient, and stops.
- **Cost.** One or two calls for each 16,384 new patients of such a source. A withdrawn stranger with that id takes one `--yes`. A withdrawal that is made while the load runs can still be missed.
- **Test.** `WithdrawnMergesTest.aHiddenPatientDoesNotShowInALaterPartUnderOtherIds`.
