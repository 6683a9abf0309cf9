# A tag spelled exactly as it was sent matched nothing

- **Found by** a model testing the exactness of the query path.
- **How it showed.** `WITH "result=détecté"`, with its accents as separate marks, gave a complete answer of 0, and `NOT IN` wrongly held the patient.
- **Cause.** Writes were normalized, and queries were not.
- **Fix.** A query's text is normalized by the same function, `Texts.composed`. Codes, prefixes and tags' values also stand for their NFD spelling and for the one typed, since earlier releases stored some text as it came.
- **Cost.** A list of codes with accents is up to three times as long.
- **Test.** `QueryTextTest`.
