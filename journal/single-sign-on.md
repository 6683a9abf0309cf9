# Single sign-on

Researchers pasted tokens that an admin had made for each of them. Hospitals already have an OpenID Connect issuer, which knows who has left.

## Who talks to the issuer

| Option | For | Against |
| --- | --- | --- |
| The page does the code flow itself | The usual way for such a page | Its policy must allow a second origin, the issuer must allow each gateway's, and it needs a second library |
| The gateway keeps a session, with a cookie | No token in the page | Sessions must be shared by gateways, and every route needs a defence against forged requests |
| **The gateway makes the calls, and the page keeps the state** | One library (Nimbus), the policy stays `'self'`, and any gateway serves any step | Two routes without a token cause calls to the issuer |

Those calls go only to the configured issuer. At most 64 run at once, and its keys are fetched at most twice in 5 s. None of the options was built twice, since they do not differ in speed.

## Barring a person

A bar is a revoked row of the token list, with the person's name in place of a hash. So it has the lease of 3 s, the sites as witnesses and the backup that revocations have, and needed no new command in the ledger's log.

My first plan stopped there, and was unsafe. A rebuild voids all tokens, because nobody knows which were revoked. It cannot void the issuer's, so a person whose bar was lost would have come back.

- Asking the sites for the bars that they were told of fails, since a replaced replica was never told.
- Telling the admin to bar them again is only a warning.
- **So a rebuild closes sign-on** until `afterRebuild` names it.

## Surprises

- A token with 300 groups is 16 KB. Nodes allowed 8 KiB of headers, and the command took only shorter tokens from a file.
- The library lets a token live a minute past its expiry. The gateway checks again.
- The library reports a key that it will not look up yet as it does an issuer that is down. A foreign token would then get 503, which clients repeat, in place of 401.

## What an independent test found

It used an issuer of its own, with a session cookie, UUIDs as subjects and refresh tokens that work once, in Chromium and Firefox with TLS.

- **After Sign out, the next person was let in as the last.** Other tabs went on renewing their tokens, and the note that makes the issuer ask again was kept for one gateway's address only. Asking for a password every time would have mended that, and ended single sign-on. So the page tells its other tabs, and goes to the issuer's end of the session. It names no address to return to, since an issuer refuses one that was not registered.
- **Nobody could find a colleague's definition by name**, since its author was a UUID. A definition now keeps the issuer's name for them too. Limits and the trail still go by the subject.
- `token revoke oidc:LOGIN` reported success and barred nobody. It now says when the trail has no such person. It still bars them, since one may be barred before a first query.
- A token whose header is `null` got 500.
