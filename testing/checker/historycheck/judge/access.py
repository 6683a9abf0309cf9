"""What the ledger promises about people: a revoked token opens nothing, and the audit trail misses nothing."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from ..history import Act, Answer, AuditTrail, Export, Finding, History, TokenUse
from .eras import may_be_forgotten
from .outages import Outages


def check_revocations(history: History) -> Iterator[Finding]:
    for use in history.all(TokenUse):
        if use.revoked and use.status == 200:
            yield Finding("revocation", use.start, f"{use.node} accepted a revoked token: {use.body}")


def check_audit_trail(history: History) -> Iterator[Finding]:
    """Only a loss of the ledger may shorten the trail, and each loss that does must show in it."""
    earlier = AuditTrail(-inf, [])
    for trail in history.all(AuditTrail):
        numbers = sorted(number for number, _, _ in trail.entries)
        restarts = {number for number, act, _ in trail.entries if act == "ledger-restarted"}
        skips = sum(number > before + 1 and number not in restarts for before, number in pairwise([0, *numbers]))
        if len(set(numbers)) < len(numbers) or skips > len(trail.gaps):
            yield Finding(
                "audited", trail.time, "the numbers of the trail have repeats, or gaps that it does not explain"
            )
        # The record does not show how the cluster was started.
        began = min((number for number, act, _ in trail.entries if act == "query"), default=inf)
        if (
            max(restarts, default=0) > began
            and history.header.faults_known
            and not Outages(history).ledger_may_have_restarted(trail.time)
        ):
            yield Finding("audited", trail.time, "its numbers jump at a restart, though the ledger ran on")
        hidden = 0
        for time, what in _lacking(history, trail):
            if not may_be_forgotten(history, time, trail.time):
                yield Finding("audited", time, f"the trail lacks this {what}")
            elif not set(trail.gaps) - set(earlier.gaps if earlier.time < time else []):
                hidden += 1
        if hidden:
            yield Finding("audit-gap", trail.time, f"the trail has lost {hidden} entries, and does not show it")
        earlier = trail


def _lacking(history: History, trail: AuditTrail) -> Iterator[tuple[float, str]]:
    answers = [answer for answer in history.all(Answer) if "snapshot" in answer.body]
    done = [(answer.end, "query", answer.body["snapshot"]["id"]) for answer in answers]
    done += [(each.end, "export", each.body["snapshot"]) for each in history.all(Export) if each.status == 200]
    # A restore is done on a stopped replica, and the ledger hears of it only when the loss is accepted.
    done += [(act.end, act.name, "") for act in history.all(Act) if act.name != "restore"]
    unused = Counter((act, snapshot if act in ("query", "export") else "") for _, act, snapshot in trail.entries)
    # The latest are matched first, since a loss excuses only the earlier.
    for time, act, snapshot in sorted((each for each in done if each[0] < trail.time), reverse=True):
        unused[act, snapshot] -= 1
        if unused[act, snapshot] < 0:
            yield time, f"{act} {snapshot}"
