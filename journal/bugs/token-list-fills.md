# The list of tokens filled for good

- **Found by** a model testing limits, which fitted 8,400.
- **How it showed.** No token could be made once the list had 1 MiB, however many were dead.
- **Cause.** Nodes are sent the whole list, and names must stay unique, so nothing left it.
- **Fix.** When it is full, revoked and expired tokens move to a table that nodes are not sent. Their names and hashes stay taken, and `token list` reads both.
- **Cost.** Such a token is told that it is not valid, and no longer why.
- **Test.** `IssuedTokensTest.deadTokensMakeRoomAndKeepTheirNames`.
