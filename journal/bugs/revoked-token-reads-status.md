# A revoked token reads status at a node that is cut off (open)

- **Found by** a model comparing the manual's promises with each other.
- **How it shows.** A node that missed a revocation and cannot reach the ledger answers that token's requests for status and metrics. It gives it no patient data.
- **Cause.** Those routes use the node's last copy of the tokens, so that monitoring works in an outage.
- **Not fixed.** Refusing would blind every issued token just when its status is wanted. No other way was tried.
- **Test.** `RestartedLedgerTest.aNodeThatIsCutOffRefusesARevokedTokenItsStatus`, marked as a known bug.
