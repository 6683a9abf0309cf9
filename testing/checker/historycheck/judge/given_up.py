"""Snapshots that cannot be finished though nothing was lost, because a site was ahead of a restarted ledger."""

from collections.abc import Iterator
from math import inf

from ..history import Answer, Consent, Finding, History, unread_sites
from .eras import IN_FLIGHT_SECONDS, may_lack_a_site
from .outages import Outages
from .visibility import Snapshot, Visibility


def _says_so(answer: Answer) -> bool:
    return answer.body.get("canBeFinished") is False and "lostSites" not in answer.body


class GivenUp:
    def __init__(self, history: History, seen: Visibility) -> None:
        self._history = history
        self._seen = seen
        self._outages = Outages(history)
        self.snapshots: dict[str, float] = {}
        """When a client first heard that each was given up with cause."""
        for answer in sorted(filter(_says_so, history.all(Answer)), key=lambda answer: answer.end):
            snapshot = seen.snapshots[answer.body["snapshot"]["id"]]
            if any(self._may_have_been_ahead(site, snapshot, answer.end) for site in unread_sites(answer)):
                self.snapshots.setdefault(snapshot.id, answer.end)

    def excuses(self, answer: Answer) -> bool:
        """The answer must itself say that it cannot be finished. A new query is owed a new snapshot."""
        if not _says_so(answer):
            return False
        known = self.snapshots.get(answer.body["snapshot"]["id"])
        return known is not None and (bool(answer.asked_snapshot) or answer.start < known)

    def check(self) -> Iterator[Finding]:
        """A ledger that was lost may have forgotten that it gave a snapshot up."""
        for answer in self._history.all(Answer):
            name = answer.body.get("snapshot", {}).get("id", "")
            finished = answer.status == 200 and self.snapshots.get(name, inf) < answer.start
            if finished and not may_lack_a_site(self._history, self._seen, answer):
                yield Finding("finishes", answer.end, f"{answer.node} finished {name}, which had been given up")
        yield from self._check_that_others_stay()

    def _check_that_others_stay(self) -> Iterator[Finding]:
        """A site that was read on a snapshot does not leave it because another turns out to have been ahead."""
        read: dict[tuple[str, str], float] = {}
        for answer in sorted(self._history.all(Answer), key=lambda answer: answer.end):
            snapshot = answer.body.get("snapshot", {})
            for site in snapshot.get("versions", {}):
                if site not in unread_sites(answer):
                    read.setdefault((snapshot["id"], site), answer.end)
                elif read.get((snapshot["id"], site), inf) < answer.start and self._is_owed(site, answer):
                    yield Finding("finishes", answer.end, f"{site} has left {snapshot['id']}, which it had served")

    def _is_owed(self, site: str, answer: Answer) -> bool:
        outages, start, end = self._outages, answer.start, answer.end
        return (
            _says_so(answer)
            and not may_lack_a_site(self._history, self._seen, answer)
            and not outages.touching([answer.node, *outages.groups.get(site, [])], start, end)
            and not any(outages.may_be_unconfirmed(each, start, end) for each in answer.body["snapshot"]["versions"])
        )

    def _may_have_been_ahead(self, site: str, snapshot: Snapshot, by: float) -> bool:
        """It must have restarted as well, with a write or an erasure that the ledger may not have heard of."""
        outages, made = self._outages, snapshot.made - IN_FLIGHT_SECONDS
        if not (
            outages.may_be_unconfirmed(site, made, snapshot.first_seen)
            and outages.may_have_restarted_in_doubt(site, by)
        ):
            return False
        since = outages.doubted_since(site, made) - IN_FLIGHT_SECONDS
        until = snapshot.first_seen if self._led_anew_after(site, snapshot.first_seen, by) else by
        return any(
            fate.write.sent < until and not fate.refused and (fate.acknowledged > since or bool(fate.write.correction))
            for fate in self._seen.by_site[site]
        ) or any(each.order == "erase" and each.start < by for each in self._history.all(Consent))

    def _led_anew_after(self, site: str, seen: float, by: float) -> bool:
        """Its next leader then shows that later writes are new, unless a further fault ends that leader's word."""
        outages = self._outages
        faults = outages.touching([*outages.groups[site], *outages.groups["ledger"]], seen, by)
        return outages.lacks_majority(site, seen - IN_FLIGHT_SECONDS, seen) and all(
            fault.start < seen and fault.effect == "down" for fault in faults
        )
