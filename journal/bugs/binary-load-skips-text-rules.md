# The Java client's `load` skipped the rules on text

- **Found by** a model testing the clients and readers.
- **How it showed.** `NA` was a patient, and a decomposed accent another one.
- **Cause.** A binary stream was checked only for lengths and white space.
- **Fix.** The site applies `NormalText` to every load of events, and refuses a word for "missing" in one that names no source. The command names one, and its files can keep such a word literal.
- **Cost.** Not measured. Ids are kept as sent.
- **Test.** `TextRulesTest`.
