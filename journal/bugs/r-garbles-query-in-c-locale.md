# In the C locale R asked another query than the script's

- **Found by** a model testing the clients and readers.
- **How it showed.** Under `LC_ALL=C`, as in cron, a query for `négatif` gave a complete count of 0.
- **Cause.** R knows no encoding for a script's text there, and `toJSON` wrote its bytes as `<c3><a9>`.
- **Fix.** Text that the locale cannot read is taken as UTF-8, and refused if it is not.
- **Cost.** None.
- **Test.** `PackagesTest.rInTheCLocaleSendsTheQueryAsWritten`.
