# One ledger disk that went back lost acknowledged acts

- **Found by** a model testing 0.6.0.
- **How it showed.** Two of five ledger nodes lagged, the hub lost power, and one disk went back by seconds. A complete answer then had 1 member for 2, on the vocabulary before the acknowledged one. A definition, a pin, a record and audit entries were lost alike, also with three nodes.
- **Cause.** A bare majority could elect once it had heard every site, and no site knew of those entries.
- **Fix.** [Every command names its protection](../what-protects-each-command.md), and five nodes need four after a restart.
- **Cost.** That page lists it. Above all, five nodes with two dead no longer outlast a restart of a third.
- **Tests.** `OneRollbackTest`, `FourOfFiveTest.aWitnessThatWasNotToldOfAWriteDoesNotStandInForTheFourth`, `RollbackCheckTest`, and the checker's trap `forgotten-acts`.
- **A setup that changed.** `FourOfFiveTest` restarted one of three running nodes while it prepared its cases. The rule of four now begins with the rollback. Its assertions are the same.
