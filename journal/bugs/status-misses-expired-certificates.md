# `status` blames the machines for expired certificates

- **Found by** a model testing the operator's tools.
- **How it showed.** With all clocks 460 days ahead, it advised checking the network.
- **Cause.** A failed handshake counts as no answer.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `LayoutTest.statusNamesCertificatesThatHaveExpired`, which expires the operator's copies and runs no node. It is marked as expected to fail.
