# The Java client's `load` skipped the rules on text

- **Found by** a model testing the clients and readers.
- **How it showed.** `NA` was a patient, and a decomposed accent another one.
- **Cause.** A binary stream was checked only for lengths and white space.
- **Fix.** The site applies `EventFields.normal` to a load that names no source. The command names one, and has applied the rules of files, which can keep old text literal.
- **Cost.** Not measured. Ids are kept as sent.
- **Test.** `TextRulesTest`.
