# `bundle` replaced the last copies of `cluster.secret`

- **Found by** a model testing the operator's tools.
- **How it showed.** The operator's folder had lost the secret. A routine `bundle --renew` made a new one without a word, and the bundles carried it over the ledger hosts' copies. Nobody could withdraw after that.
- **Cause.** Every run created whichever secrets were missing.
- **Fix.** Once a folder has made bundles, a missing secret stops the command. The message says where to fetch it, and how to make a new one on purpose.
- **Rejected.** Comparing with the old bundles' copies, since operators rightly delete bundles once they are delivered.
- **Cost.** One more step before `rebuild-ledger --lost-secret` on many machines.
- **Test.** `LayoutTest.aLostSecretIsNotReplacedUnasked`.
