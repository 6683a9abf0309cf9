# Erased patients kept a gateway full until it was restarted

- **Found by** a model testing as a newcomer.
- **How it showed.** A load of 800,000 long pseudonyms took a gateway of 128 MB past its share. They were erased, but it still refused every query. A restart with the same heap was enough.
- **Cause.** A full copy of the directory took in nothing more, not even an erasure. And erased names leave a copy only when a second is made beside it, for which one of over half the share has no room.
- **Fix.** A full copy that meets an erasure, or has met one and now lacks pages, is dropped and made anew (`DirectoryFollower.catchUp`). The tester's script passes.
- **Rejected.** Dropping any copy of over half the share at each erasure would bring back [the refusals after every refused file](erasure-stops-queries.md). So such a copy holds erased names, which no query can reach, until it fills or the gateway restarts. Erasure is promised for the site and the ledger, and the manual now says what a gateway does.
- **Cost.** While it copies again, the gateway also refuses older snapshots. Not measured.
- **Test.** `DirectoryTest.erasedNamesDoNotKeepAFollowerFull`.
