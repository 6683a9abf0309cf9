# A repeated vocabulary, or another act of an admin, undid a later one

**Found by** a model testing loads and clients, for the vocabulary, and one testing the core, for a late release and expiry; the other acts by reading every route that changes the ledger.

**How it showed.** `vocabulary` lost its reply while a second admin loaded a newer one. It sent its own again, which became version 3, and a patient left an `UNDER` cohort. Both commands exited 0.

**Cause.** The ledger already applied a request id once, but the node that took the HTTP request made the id. A client's retry therefore had a new one.

**Fix.** The client makes one `Idempotency-Key` for all attempts of a call, and the id is a hash of that key and the act (`RequestKey`).

| Act | A second copy, before | Now |
| --- | --- | --- |
| Vocabulary | Replaced a later one | First result |
| Pin, release | Undid a later release or pin | First result |
| Expire | Expired the snapshots made since | First result |
| Rebuild | Voided the tokens made since, and began another epoch | First result |
| Create a token | 409 once it was revoked | First result |
| Revoke, add a site, retire a site | A second audit entry | First result |
| `accept-loss` | Could accept a second loss | First result |
| Archive the audit trail, withdraw a correction, store a chunk | Harmless: each names its content, or is final | Unchanged |
| `rebuild/allow` | Lets one node skip its witnesses for two minutes | [A ticket that works once](rebuild-founds-beside-the-data.md) |

**Cost.** One header on each request of the Java client. No stored format changes.

**Test.** `RepeatedActsTest`, and `HalvernClientTest` for the key.

**Also.** A plain HTTP client that sends no key cannot be told from an admin who means the act twice.
