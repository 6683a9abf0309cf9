"""What an answer that misses a site may say: bounds that are true, and as tight as the other sites allow."""

from bisect import bisect_left
from collections.abc import Iterator
from math import inf

from ..history import Answer, History, Json, LedgerLoss
from .contents import Contents
from .counts import least, most, shows
from .eras import may_lack_a_site
from .visibility import Visibility


class IncompleteJudge:
    def __init__(self, history: History, seen: Visibility, contents: Contents) -> None:
        self._history = history
        self._seen = seen
        self._contents = contents
        self._arrivals = {site: self._first_mentions(site) for site in seen.by_site}

    def check_form(self, answer: Answer) -> Iterator[tuple[str, str]]:
        """This needs no snapshot's contents. Only a ledger that has lost its directory can give no upper bound."""
        body, missing = answer.body, answer.body.get("missingSites", [])
        if not missing or "count" in body or "members" in body:
            yield "incomplete-says-so", f"it has the fields {sorted(body)} and misses {missing}"
        due = ["reachableCount", *["maxCount"] * ("undeterminedCount" in body)]
        if "further-counts" not in self._history.header.lacks and (lacking := set(due) - set(body)):
            yield "incomplete-says-so", f"it lacks {sorted(lacking)}"
        if "undeterminedCount" not in body and not may_lack_a_site(self._history, self._seen, answer):
            yield "incomplete-tight", f"without {missing} it has no undeterminedCount"
        unheard = [
            site
            for loss in self._history.all(LedgerLoss)
            for site in missing
            if not answer.asked_snapshot and (loss.rebuilt or inf) < answer.start
            if answer.end < loss.silent_until.get(site, -inf)
        ]
        if (unheard and "undeterminedCount" in body) or ("maxCount" in body and "undeterminedCount" not in body):
            yield "incomplete-bounds", f"it gives an upper bound, though {unheard or missing} may know anyone"

    def check(self, answer: Answer, tree: Json) -> Iterator[tuple[str, str]]:
        if answer.body.get("missingSites"):
            exact = set(self._contents.cohort(tree))
            yield from (("incomplete-bounds", detail) for detail in self._check_bounds(answer, tree, exact))
            if answer.role != "counts" and "undeterminedCount" in answer.body:
                yield from (("incomplete-tight", detail) for detail in self._check_tightness(answer, tree, exact))

    def _check_bounds(self, answer: Answer, tree: Json, exact: set[str]) -> Iterator[str]:
        body = answer.body
        certain, undetermined = body["certainCount"], body.get("undeterminedCount")
        if "certainMembers" in body or ("members" in answer.options and answer.role == "admin"):
            members = body.get("certainMembers", [])
            if not set(members) <= exact or len(set(members)) != certain or len(members) != certain:
                yield f"{certain} certain; {self._contents.difference(members, exact & set(members))}"
        upper = inf if undetermined is None else most(certain) + most(undetermined)
        if not least(certain) <= len(exact) <= upper:
            yield f"{certain} certain and {undetermined} undetermined, of truly {len(exact)}"
        if "maxCount" in body and not (len(exact) <= most(body["maxCount"]) and least(body["maxCount"]) <= upper):
            yield f"maxCount {body['maxCount']}; the cohort has {len(exact)}, and the other bounds allow {upper}"
        if "reachableCount" in body:
            reachable = len(self._contents.cohort(tree, without=sorted(body["missingSites"])))
            if not shows(answer, body["reachableCount"], reachable):
                yield f"reachableCount {body['reachableCount']}, and brute force finds {reachable}"

    def _check_tightness(self, answer: Answer, tree: Json, exact: set[str]) -> Iterator[str]:
        body, missing = answer.body, sorted(answer.body["missingSites"])
        # The directory may know a patient from any write that was sent, applied or not.
        known = {patient for site in missing for patient in self._known_by(site, answer.end)}
        decided = self._contents.decided_without(tree, missing)
        sure = (exact - known) | {patient for patient, member in decided.items() if member}
        certain, undetermined = body["certainCount"], body["undeterminedCount"]
        if not sure <= set(members := body.get("certainMembers", sure)):
            yield f"could be certain: {self._contents.difference(list(sure & set(members)), sure)}"
        most_in_doubt = len(known - set(decided))
        if certain < len(sure) or (self._history.header.began_empty and undetermined > most_in_doubt):
            detail = f"{certain} certain and {undetermined} undetermined; {len(sure)} and {most_in_doubt} can be had"
            yield f"without {missing}, {detail}"

    def _first_mentions(self, site: str) -> list[tuple[float, str]]:
        first: dict[str, float] = {}
        for fate in sorted(self._seen.by_site[site], key=lambda fate: fate.write.sent):
            for event in fate.write.events:
                if event.patient:
                    first.setdefault(event.patient, fate.write.sent)
        return [(time, patient) for patient, time in first.items()]

    def _known_by(self, site: str, moment: float) -> list[str]:
        arrivals = self._arrivals.get(site, [])
        return [patient for _, patient in arrivals[: bisect_left(arrivals, moment, key=lambda each: each[0])]]
