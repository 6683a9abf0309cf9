# As many large exports as a gateway has cores froze it

- **Found by** a model testing ordinary operation.
- **How it showed.** `/health` took 11 s, and small counts were late or refused.
- **Cause.** The table was formatted and zipped on the request's virtual thread, which is never preempted. Long lists of members were written there too.
- **Fix.** A reply with over 64 KB of members is written in the node's [background](../a-share-for-long-work.md).
- **Cost.** A thread for each such reply. On a busy machine, a count beside four exports still took up to 5.4 s, and we did not find out why.
- **Test.** `LargeReplyTest`.
