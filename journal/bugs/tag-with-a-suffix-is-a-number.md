# The tag `30d` was the number 30

- **Found by** a model testing queries.
- **How it showed.** `WHERE "days_supply" >= 30` took `30d` and `30f`, but not `30w`.
- **Cause.** The parser also reads Java's suffixes and hexadecimal numbers.
- **Fix.** A tag's number has no letter but an exponent's.
- **Test.** `QueryTextTest.aTagIsANumberOnlyAsDecimalsWriteIt`.
