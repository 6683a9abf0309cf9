# What a later rebuild must still know

**Problem.** Some acts of recovery left their only record in the ledger, which the next rebuild loses. The arguments were written before the code. All changes start with the ledger's format 7.

## A new secret

A ledger that is rebuilt from a backup with `--lost-secret` has the old key, under which the sites keep the list of withdrawals. It now wraps that key under the new secret (AES key wrap, RFC 3394), and adds the result to the list, as four entries that hide nobody.

A ledger with no key first tries to unwrap one from what a site hands in. The entries lie in the first range, so they come in the first piece.

- **It is kept as well as any withdrawal.** A site is heard after a rebuild only once it has the ledger's very list.
- **No site can forge or read it.** Key wrap checks its own integrity, and only the operator has the secret.
- **A site that missed it** is refused until another has handed it in, as it would be with a wrong secret.

Sealing the list anew was not taken. Sites' lists only grow, so it would double them, and the old entries would still fail their check.

## A restore that the ledger could not measure

Each accepted restore now counts as a loss, also if the site holds the ledger's floor. The site must log a loss before it reports again, so the fork precedes every new write in its log. A ledger from an older backup then reads how far back the loss went, as for any forgotten one.
No snapshot of the accepting ledger is given up, since all of them lie at or below the floor.

Two ledgers may each have accepted a first loss, at different places. So `accept-loss` also compares the site's list of losses with the ledger's, and takes the lower place where they differ.

## A late rebuild

A rebuild takes a [turn](turns-of-an-admin.md). It is refused in another epoch or history, and after a token that was asked for later. The leader gives that turn itself, with no snapshot, since an ordinary turn needs a ledger that its callers trust, and a date.

## Names that no site can erase

A lost or retired site's names bound the answers on its snapshots. Blanking one is safe in just two cases: the patient is erased, and so in no answer for good, or no kept snapshot needs the name.

- A site's blanking still reaches its earlier lists. Its lost versions become unknown only if one of those names is not an erased patient's, as after an unload. Keeping such a name until the last lost version expires was built and taken out again: it keeps a pseudonym past its removal, for the sake of a bound.
- The ledger itself blanks erased names in the lists of retired sites, and those that only an earlier list has. An erasure is not complete before that.
- It leaves alone a name that a live site still has. That site may still serve the patient's events, and a blank name is not masked.

The list of erasures and the names are in one store, so no rollback parts them. A query that began with an older list starts again (`DirectoryFollower.checked`).
