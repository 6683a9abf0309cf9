# One patient's limit refused a whole ward

- **Found by** a model reviewing the design.
- **How it showed.** With 80 patients of 10,000 pulses each at one site, any `ITS VALUE` got "one patient has too many events".
- **Cause.** `Scratch.checkFits` was static, and could not tell one patient from a thousand. Most callers also charged what they checked, so a batch was halved long before. The rows of values were not charged, nor were the fingerprints that an OR of `END OF` keeps. Marking the holders of such a selector ran outside any batch.
- **Fix.** `checkFits` belongs to the batch. Past the limit it halves a batch of several, and refuses only a single patient. Those rows and fingerprints are charged, and holders are marked in batches that can be halved.
- **Cost.** A batch that is halved is read again. Dense patients of such queries now take turns with other dense patients. Neither was measured.
- **Test.** `DenseHistoriesTest.theLimitOfOnePatientIsNotThatOfAWard`.
