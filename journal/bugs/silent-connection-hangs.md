# Commands waited for ever on a silent connection

- **Found by** a model testing the transport and the packages.
- **How it showed.** A proxy passed nothing more on one connection, as a firewall does that has forgotten it. `query`, `export`, `backup`, `load` and `vocabulary` were still waiting after 130 s.
- **Cause.** The client waited as long as the node answered `/health`, which it did on other connections.
- **Fix.** After 20 s with no byte of a reply the client asks `/health` whether the node is working on the request's key. Two denials in a row end the attempt, and it is sent again.
- **Cost.** A node keeps a set of the keys that it is serving. A silent connection costs about 40 s, or up to the node's idle limit more if it was still sending.
- **Test.** `HalvernClientTest.aRequestThatItsNodeNoLongerHasIsSentAgain`, and `CommandsTest.aNodeSaysWhetherItIsWorkingOnARequest` for the node's side.

A plain time limit would have broken loads and backups, which may rightly take hours before their first byte.
