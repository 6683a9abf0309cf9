# An ATLAS range up to 9999-12-31 was refused

- **Found by** a model testing the clients and readers.
- **How it showed.** 400, since "+10000-01-01" is no date; a far larger year gave 500.
- **Cause.** A day was added to make the bound exclusive.
- **Fix.** Such a bound always holds, and a year outside 1 to 9999 is refused by name.
- **Cost.** None.
- **Test.** The case `atlas-odd-rows`.
