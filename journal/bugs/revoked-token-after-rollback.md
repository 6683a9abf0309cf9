# A revoked token worked again after the ledger was rolled back

**Found by** a model that ran the suspected losses on the real system.

**How it showed.** Site b missed a revocation, the ledger's volumes were rolled back, and b started first. The token exported b's events.

**Cause.** One confirmed site made the ledger trust its tokens, though that site need not have seen the revocation.

**Fix.** Each site and each gateway is a witness. A revocation is acknowledged once half of them have synced it, and a restarted ledger trusts its tokens once it has heard most of them, or every site. Both need at least one site.

**Cost.** With more than half of them down, `token revoke` fails, though the token is refused from then on. After the ledger restarts, issued tokens wait for most witnesses and not for one site.

**Test.** `RestartedLedgerTest`.

**Also.** A gateway whose folder was emptied at the same time as the rollback is a witness that knows nothing. So gateways [no longer count](rolled-back-gateways-vouch.md).
