# `status` blames the machines for expired certificates

- **Found by** a model testing the operator's tools.
- **How it showed.** With all clocks 460 days ahead, it advised checking the network.
- **Cause.** A failed handshake counts as no answer.
- **Fix.** For a silent node, `status` checks the folder's copy of its certificate. A host that was never given the renewed bundle is still only said not to answer. No cost.
- **Test.** `LayoutTest.statusNamesCertificatesThatHaveExpired`, which expires the operator's copies and runs no node.
