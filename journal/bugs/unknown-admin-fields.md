# Two routes ignored unknown fields, and `/ready` failed with no code

- **Found by** a model comparing the manual with the contract.
- **How it showed.** A misspelt `olderThanSeconds` expired by the default age, and a misspelt `note` was dropped.
- **Cause.** Each route checked its own fields, and these two did not.
- **Fix.** `Json.readObject` takes the allowed fields. `/ready` throws a `Refusal`.
- **Cost.** A probe that reads the body of a failing `/ready` gets JSON.
- **Test.** `SecurityTest.anAdminsMisspeltFieldIsRefused`, `HttpTest`.
