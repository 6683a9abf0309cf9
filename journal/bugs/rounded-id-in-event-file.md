# `1.23457e+11` was saved as a pseudonym

- **Found by** a model testing the clients and readers.
- **How it showed.** Two people were one member.
- **Cause.** Only a capital `E` was known.
- **Fix.** Either is refused.
- **Cost.** None.
- **Test.** The case `ids-as-numbers`.
