"""An admin's late or repeated request never overrules one that was sent after it and acknowledged."""

from collections import Counter
from collections.abc import Iterator

from ..history import Finding, History, LateCopy, LedgerLoss


def check_late_copies(history: History, counts: Counter[str]) -> Iterator[Finding]:
    """The roll calls judge the copies of withdrawals. A ledger that is lost between two looks may forget a pin."""
    for copy in history.all(LateCopy):
        counts[f"late copies of acts: status {copy.status}"] += 1
        was_lost = any(copy.start < loss.applied < copy.end for loss in history.all(LedgerLoss))
        if copy.overruled and not (was_lost and "/pins/" in copy.request):
            yield Finding("acts-in-order", copy.start, f"a late {copy.request} overruled a later act")
        if copy.status == 500:
            yield Finding("refuses-clearly", copy.start, f"a late {copy.request} got 500")
