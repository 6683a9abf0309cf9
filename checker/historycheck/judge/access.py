"""What the ledger promises about people: a revoked token opens nothing, and the audit trail misses nothing."""

from collections import Counter
from collections.abc import Iterator

from ..history import Act, Answer, AuditTrail, Export, Finding, History, TokenUse


def check_revocations(history: History) -> Iterator[Finding]:
    for use in history.all(TokenUse):
        if use.revoked and use.status == 200:
            yield Finding("revocation", use.start, f"{use.node} accepted a revoked token: {use.body}")


def check_audit_trail(history: History) -> Iterator[Finding]:
    for trail in history.all(AuditTrail):
        if sorted(number for number, _, _ in trail.entries) != list(range(1, len(trail.entries) + 1)):
            yield Finding("audited", trail.time, "the numbers of the trail have gaps or repeats")
        done = [
            (answer.end, "query", answer.body["snapshot"]["id"])
            for answer in history.all(Answer)
            if "snapshot" in answer.body
        ]
        done += [(each.end, "export", each.body["snapshot"]) for each in history.all(Export) if each.status == 200]
        # A restore is done on a stopped replica, and the ledger hears of it only when the loss is accepted.
        done += [(act.end, act.name, "") for act in history.all(Act) if act.name != "restore"]
        unused = Counter((act, snapshot if act in ("query", "export") else "") for _, act, snapshot in trail.entries)
        for time, act, snapshot in sorted(done):
            unused[act, snapshot] -= 1
            if time < trail.time and unused[act, snapshot] < 0:
                yield Finding("audited", time, f"the trail lacks this {act} {snapshot}")
