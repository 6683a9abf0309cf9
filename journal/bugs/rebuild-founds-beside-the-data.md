# A rebuild could found an empty ledger beside the one node with the data

**Found by** a model reading the code.

**How it showed.** Two ledger nodes were empty, and the third fell silent just after `rebuild-ledger` had inspected it. The two founded a new ledger, and its pins, vocabularies and audit trail were set aside.

**Cause.** `rebuild/allow` gave the right of a first start, for which a majority is enough.

**Fix.** That right now needs every node to say that it has no history.

**A late copy of that request** let a node lead without its witnesses for two minutes more. The command now shows a ticket from the node's status, which works once and only in that process. A request without one is taken as before.

**Cost.** A rebuild from nothing waits for a silent node, as the manual already demanded.

**Tests.** `RollbackTest.emptyNodesAwaitARebuildWhileTheOneWithTheDataIsSilent` and `aLateCopyOfAllowingARebuildIsRefused`. A test that founded a second ledger in this way now does so by bootstrapping.
