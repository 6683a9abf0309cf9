# Some acts of an admin ignored unknown fields

- **Found by** a model that compared the documents with each other.
- **How it showed.** A retirement with `"dryRun": true` would retire the site, and a rebuild with a mistyped `afterEpoch` would go on without it. The manual says that unknown fields are refused.
- **Cause.** These routes read their body without a list of fields.
- **Fix.** They give the list. No cost, but for a program that sent such a field.
- **Test.** `OperatorsMishapsTest.anAdminsActWithAMistypedFieldIsRefused`.
