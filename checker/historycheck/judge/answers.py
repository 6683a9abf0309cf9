"""Promise 3: every answer and export against brute force on the snapshot that it names."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from ..history import Act, Answer, Export, Finding, History, Json, Query
from ..names import seconds_of, writes_in
from ..queries import TYPO_CODE, codes_in
from .bruteforce import attrition_stages
from .contents import Contents, SiteContents
from .eras import was_cut_off
from .snapshots import in_order
from .visibility import Visibility, exported_events


class AnswerJudge:
    def __init__(self, history: History, seen: Visibility, counts: Counter[str]) -> None:
        self._history = history
        self._seen = seen
        self._counts = counts
        self._contents = Contents(seen)
        self._queries = {query.number: query for query in history.all(Query)}
        self._began_empty = history.header.began_empty
        self._arrivals = {site: self._first_mentions(site) for site in seen.by_site}

    def check(self) -> Iterator[Finding]:
        by_snapshot: dict[str, list[Answer]] = defaultdict(list)
        for answer in self._history.all(Answer):
            if "snapshot" in answer.body:
                by_snapshot[answer.body["snapshot"]["id"]].append(answer)
        doubts = self._seen.doubts()
        loads = [act for act in self._history.all(Act) if act.name == "vocabulary"]
        vocabularies = {0: {}, **{act.version: act.descendants for act in loads}}
        for snapshot, _ in in_order(self._history, self._seen):
            if loads and snapshot.vocabulary not in vocabularies:
                yield Finding("undecided", snapshot.first_seen, f"no load gave the vocabulary {snapshot.vocabulary}")
                continue
            if snapshot.id in doubts and was_cut_off(self._history, snapshot.first_seen):
                self._counts["snapshots that an admin's act left unjudged"] += 1
                continue
            if snapshot.id in doubts:
                detail = f"nothing shows whether {snapshot.id} holds the writes {doubts[snapshot.id][:5]}"
                yield Finding("undecided", snapshot.first_seen, detail)
                continue
            self._contents.move_to(snapshot.versions)
            self._contents.descendants = vocabularies.get(snapshot.vocabulary, {})
            for answer in by_snapshot[snapshot.id]:
                text = self._queries[answer.query].text if answer.query is not None else "a census"
                for promise, detail in self._check_answer(answer):
                    yield Finding(promise, answer.end, f"{answer.node} on {snapshot.id}, {text}: {detail}")
        yield from self._check_exports()

    def _check_answer(self, answer: Answer) -> Iterator[tuple[str, str]]:
        body = answer.body
        if (answer.status, body.get("status")) not in [(200, "complete"), (503, "incomplete")]:
            yield "exact", f"HTTP {answer.status} with the status {body.get('status')}"
        elif answer.query is None:
            strangers = set(body.get("members", [])) - {
                self._seen.names.marker_patient(number)
                for number in writes_in(answer.buckets)
                if number in self._seen.fates
            }
            if strangers:
                yield "exact", f"nobody wrote {sorted(strangers)[:5]}"
        elif self._queries[answer.query].mixes_units:
            if answer.status == 200:
                yield "mixed-units", "the sites store that code in different units, and it was not refused"
        elif answer.status == 200:
            if shortcut := self._queries[answer.query].shortcut:
                self._counts[f"exact answers: {shortcut}"] += 1
            yield from self._check_unmatched(answer, self._queries[answer.query].tree)
            yield from (("exact", detail) for detail in self._check_complete(answer, self._queries[answer.query].tree))
        else:
            yield from self._check_incomplete(answer, self._queries[answer.query].tree)

    def _check_unmatched(self, answer: Answer, tree: Json) -> Iterator[tuple[str, str]]:
        listed, typo = answer.body.get("unmatchedCodes", []), self._seen.names.code(TYPO_CODE)
        if (typo in listed) != (typo in codes_in(tree)) or any(map(self._contents.has_code, listed)):
            yield "unmatched-codes", f"it lists {listed}"

    def _check_complete(self, answer: Answer, tree: Json) -> Iterator[str]:
        body, exact = answer.body, self._contents.cohort(tree)
        self._counts["exact answers"] += 1
        self._counts["exact answers with members"] += bool(exact)
        self._counts["exact answers on earlier snapshots"] += bool(answer.asked_snapshot)
        self._counts["exact answers: count only"] += not answer.options
        if "members" in answer.options and sorted(body.get("members", [])) != sorted(exact):
            yield self._difference(body.get("members", []), set(exact))
        elif body.get("count") != len(exact):
            yield f"count {body.get('count')}, and brute force finds {len(exact)}"
        elif "index" in answer.options:
            index = {patient: seconds_of(time) for patient, time in body.get("index", {}).items()}
            if index != exact:
                yield f"index instants differ: {sorted(index.items() ^ exact.items())[:4]}"
        if "attrition" in answer.options:
            expected = [len(self._contents.cohort(stage)) for stage in attrition_stages(tree)]
            if [row["count"] for row in body.get("attrition", [])] != expected:
                yield f"attrition {body.get('attrition')}, and brute force finds {expected}"

    def _check_incomplete(self, answer: Answer, tree: Json) -> Iterator[tuple[str, str]]:
        body, exact = answer.body, set(self._contents.cohort(tree))
        self._counts["incomplete answers"] += 1
        missing = sorted(body.get("missingSites", []))
        if not missing or "count" in body or "members" in body:
            yield "incomplete-says-so", f"it has the fields {sorted(body)} and misses {missing}"
            return
        # The directory may know a patient from any write that was sent, applied or not.
        known = {patient for site in missing for patient in self._known_by(site, answer.end)}
        decided = self._contents.decided_without(tree, missing)
        sure = (exact - known) | {patient for patient, member in decided.items() if member}
        certain, undetermined = body["certainCount"], body["undeterminedCount"]
        if "members" in answer.options:
            members = body.get("certainMembers", [])
            if not set(members) <= exact or len(set(members)) != certain or len(members) != certain:
                yield "incomplete-bounds", f"{certain} certain; {self._difference(members, exact & set(members))}"
            if not sure <= set(members):
                yield "incomplete-tight", f"could be certain: {self._difference(list(sure & set(members)), sure)}"
        if not certain <= len(exact) <= certain + undetermined:
            yield "incomplete-bounds", f"{certain} certain and {undetermined} undetermined, of truly {len(exact)}"
        most_in_doubt = len(known - set(decided))
        if certain < len(sure) or (self._began_empty and undetermined > most_in_doubt):
            detail = f"{certain} certain and {undetermined} undetermined; {len(sure)} and {most_in_doubt} can be had"
            yield "incomplete-tight", f"without {missing}, {detail}"

    def _check_exports(self) -> Iterator[Finding]:
        sites = {site: SiteContents(self._seen, site) for site in list(self._seen.by_site)}
        exports = [export for export in self._history.all(Export) if export.status == 200]
        for export in sorted(exports, key=lambda export: export.body["version"]):
            self._counts["exports"] += 1
            sites[export.site].move_to(export.body["version"])
            events, expected = exported_events(export), sites[export.site].live()
            where = f"export of {export.body['snapshot']} by {export.node}"
            if set(events) != expected:
                extra, lacking = list(set(events) - expected), list(expected - set(events))
                detail = f"{len(extra)} events too many {extra[:2]}, {len(lacking)} too few {lacking[:2]}"
                yield Finding("export-exact", export.end, f"{where}: {detail}")
            elif len(events) != len(expected):
                yield Finding("retries-harmless", export.end, f"{where} has {len(events) - len(expected)} events twice")

    def _difference(self, members: list[str], expected: set[str]) -> str:
        extra, lacking = sorted(set(members) - expected), sorted(expected - set(members))
        example = "".join(f"; {patient} has {self._contents.describe(patient)}" for patient in (extra + lacking)[:1])
        repeats = len(members) - len(set(members))
        return f"{len(extra)} too many {extra[:3]}, {len(lacking)} too few {lacking[:3]}, {repeats} repeated{example}"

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
