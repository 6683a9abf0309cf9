# A revoked token read status at a node that was cut off

- **Found by** a model comparing the manual's promises with each other.
- **How it showed.** A node that missed a revocation and could not reach the ledger answered that token's requests for status and metrics. It gave it no patient data.
- **Cause.** Those routes used the node's last copy of the tokens, so that monitoring works in an outage.
- **Fix.** Most sites save a revocation before it is acknowledged. A node without the ledger asks the sites' replicas, and accepts the token once half of them, at half of the sites, know of none (`Revocations`).
- **Not taken.** Refusing every issued token without the ledger would blind monitoring just when it is wanted.
- **What failed.** The first fix had replicas ask other sites, which they must never call. Gateways and ledger nodes ask for them. It also went by the name alone, so a token that a rebuild had voided passed, and a new one with a freed name did not, as a model testing it showed. The question now names the ledger's epoch.
- **Cost.** A node that reaches neither the ledger nor half of the sites refuses issued tokens, as it must: it cannot tell that from a revocation on the other side. In a network of three sites or more, a replica needs some gateway or ledger node for that. `status.token` and `admin.token` still work. In an outage a node asks every replica at most twice a second for each token in use. `token revoke` takes a second longer while a node is silent.
- **A second form.** A replica that was emptied, or whose fellow witnesses had left `cluster.yaml`, still said that it knew of no revocation. Now a replica reads all tokens whenever the network's replicas change, and counts only if it has read them among the replicas that the asking node counts. A revocation is then either in that copy, or was told to most of the same replicas. So this count needs no seats. Issued tokens get 503 for status while the ledger is down and such a change is being rolled out.
- **A third.** A copy that 0.2.0 saved names no epoch, so after a rebuild its valid tokens were called revoked until the ledger answered. The epoch now comes from the list's version.
- **Limit.** It rests on the ledger's leader having had the same `cluster.yaml` as the replicas when it acknowledged the revocation, and on no replica's disk being rolled back during the ledger's outage.
- **Test.** `RestartedLedgerTest.aNodeThatIsCutOffRefusesARevokedTokenItsStatus` and `withoutTheLedgerTheSitesSayWhetherATokenMayReadStatus`, and `aTokenThatARebuildVoidedReadsNoStatusWithoutTheLedger`. For the later forms, `aReplicaThatWasEmptiedDoesNotVouchForATokensStatus`, `aSiteThatMissedARevocationDoesNotVouchOnceItsWitnessesHaveLeft` and `IssuedTokensTest.aCopyThatTheLastReleaseSavedAfterARebuildHasThatEpoch`.
