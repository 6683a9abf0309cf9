# Two hospitals that loaded at once had their patients joined

- **Found by** a model testing the clients and loaders.
- **How it showed.** Two sites each loaded 50,000 people numbered from 1 at the same time. Both exited 0, and every patient had both hospitals' diagnoses.
- **Cause.** The check of shared ids was one question before the commit, and a load's names reached the directory only after it.
- **Fix.** A data set for one site is now *held*: the site numbers its patients, which the ledger then knows, and stages its files. The command asks again, and then adopts the load or drops it, which erases the names. Each side publishes before it looks, so at least one sees the other; both may stop.
- **Cost.** A second question to a gateway, with a second audit entry, and one more request to the site. Not measured separately.
- **Test.** `RacingLoadsTest.ofTwoSitesThatLoadTheSameNumbersAtOnceOneStops` runs the whole of one load between the other's question and its upload.

The first design had the site ask a gateway between building and committing. It was dropped because the manual lets a hospital's firewall keep replicas from gateways. Numbering the patients before the upload would have changed their order, on which the layout of segments depends.

A dealt load is not held. Its ids are the network's, so only the check of letter case can race.

The test first failed now and then: the refusal came back before the ledger had heard that the names were erased, so the other site was stopped by them. The eraser now waits for that.
