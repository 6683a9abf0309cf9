# `retire-site` was silent for a minute before it asked for consent

- **Found by** a model testing the ledger.
- **How it showed.** While a restarted ledger waited for the site, the command printed nothing for a minute, and then named `--lose-withdrawals`.
- **Cause.** That refusal is a 503, which clients repeat.
- **Fix.** After 3 s the command says why it waits.
- **Rejected.** A 409 at once. The doubt often passes within seconds, and the admin would be led to give withdrawals up for nothing.
- **Cost.** The second try is a new request, so the audit trail may have the act twice.
- **Test.** `DeadSiteAfterPowerCutTest`.
