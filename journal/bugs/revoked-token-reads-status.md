# A revoked token read status at a node that was cut off

- **Found by** a model comparing the manual's promises with each other.
- **How it showed.** A node that missed a revocation and could not reach the ledger answered that token's requests for status and metrics. It gave it no patient data.
- **Cause.** Those routes used the node's last copy of the tokens, so that monitoring works in an outage.
- **Fix.** Most sites save a revocation before it is acknowledged. A node without the ledger asks the sites' replicas, and accepts the token once half of them, at half of the sites, know of none (`Revocations`).
- **Not taken.** Refusing every issued token without the ledger would blind monitoring just when it is wanted.
- **What failed.** The first fix had replicas ask other sites, which they must never call. Gateways and ledger nodes ask for them. It also went by the name alone, so a token that a rebuild had voided passed, and a new one with a freed name did not, as a model testing it showed. The question now names the ledger's epoch.
- **Cost.** A node that reaches neither the ledger nor half of the sites refuses issued tokens, as it must: it cannot tell that from a revocation on the other side. In a network of three sites or more, a replica needs some gateway or ledger node for that. `status.token` and `admin.token` still work. In an outage a node asks every replica at most twice a second for each token in use. `token revoke` takes a second longer while a node is silent.
- **Limit.** A replica that missed the revocation, or was added or emptied since, knows of it only once it has read the tokens. So a node that also missed it can be misled in a ledger outage, if enough sites were added, emptied or retired meanwhile.
- **Test.** `RestartedLedgerTest.aNodeThatIsCutOffRefusesARevokedTokenItsStatus` and `withoutTheLedgerTheSitesSayWhetherATokenMayReadStatus`, and `aTokenThatARebuildVoidedReadsNoStatusWithoutTheLedger`.
