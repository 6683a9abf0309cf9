"""The network's events at a snapshot, rebuilt from the writes that it holds, and the cohorts that follow from them."""

import json
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from ..history import Event, Json
from .bruteforce import Match, Timeline
from .visibility import Visibility

CodeAndUnit = tuple[str, str | None]
"""With no unit it stands for the code as a whole."""


class SiteContents:
    """Cheap to move to a later version; an earlier one starts from nothing."""

    def __init__(self, seen: Visibility, site: str, on_change: Callable[[Event, bool], None] | None = None) -> None:
        self._fates = sorted(seen.by_site[site], key=lambda fate: (fate.present_at, fate.write.number))
        self._writes = {fate.write.number: fate.write for fate in self._fates}
        self._on_change = on_change or (lambda _event, _live: None)
        self._applied = 0
        self._highest: dict[str, Event] = {}

    def live(self) -> set[Event]:
        return {event for event in self._highest.values() if event.patient}

    def move_to(self, version: int) -> None:
        if self._applied and self._fates[self._applied - 1].present_at > version:
            for event in self._highest.values():
                self._on_change(event, False)
            self._applied, self._highest = 0, {}
        while self._applied < len(self._fates) and self._fates[self._applied].present_at <= version:
            write = self._fates[self._applied].write
            for event in self._writes[write.replaces].events if write.replaces is not None else []:
                # One that was corrected by its id is no longer the source's.
                if self._highest.get(event.id) == event:
                    self._on_change(self._highest.pop(event.id), False)
            for event in write.events:
                stored = self._highest.get(event.id)
                if stored is None or stored.revision < event.revision:
                    if stored:
                        self._on_change(stored, False)
                    self._highest[event.id] = event
                    self._on_change(event, True)
            self._applied += 1


@dataclass
class _Verdicts:
    changes_seen: int = 0
    by_patient: dict[str, Any] = field(default_factory=dict)


class Contents:
    """Remembers each verdict until its patient's timeline changes."""

    def __init__(self, seen: Visibility) -> None:
        self._queried_patients = seen.names.patient()
        self._timelines: dict[str, dict[Event, str]] = defaultdict(dict)
        self._changes: list[str] = []
        self._verdicts: dict[str, _Verdicts] = defaultdict(_Verdicts)
        self._sites = {site: SiteContents(seen, site, self._follower(site)) for site in list(seen.by_site)}
        self._live_by_code: Counter[str] = Counter()
        self._holders: dict[tuple[CodeAndUnit, str], Counter[str]] = defaultdict(Counter)
        self.descendants: dict[str, list[str]] = {}

    def move_to(self, versions: Mapping[str, int]) -> None:
        for site, contents in self._sites.items():
            contents.move_to(versions.get(site, -1))

    def cohort(self, tree: Json, without: Sequence[str] = ()) -> dict[str, int]:
        """Each member's index instant, as if the sites `without` did not exist."""
        return self._judge_all(["exact", tree], without, lambda events: Timeline(events, self.descendants).index(tree))

    def periods(self, tree: Json) -> dict[str, list[Match]]:
        return self._judge_all(
            ["periods", tree], [], lambda each: Timeline(each, self.descendants).periods(tree) or None
        )

    def reports(self, tree: Json) -> dict[str, list[tuple[int, bool]]]:
        return self._judge_all(["reports", tree], [], lambda each: Timeline(each, self.descendants).reports(tree))

    def decided_without(self, tree: Json, missing: list[str]) -> dict[str, bool]:
        """The patients who are in or out whatever the missing sites hold of them."""

        def decide(events: list[Event]) -> bool | None:
            timeline = Timeline(events, self.descendants, partial=True)
            return True if timeline.holds(tree) else None if timeline.may_hold(tree) else False

        return self._judge_all(["bounds", tree], missing, decide)

    def has_code(self, code: str) -> bool:
        return self._live_by_code[code] > 0

    def common(self) -> set[CodeAndUnit]:
        """What 21 patients have at one site. From 11 on, a secret threshold decides."""
        return {what for (what, _), patients in self._holders.items() if len(patients) >= 21}

    def difference(self, members: list[str], expected: set[str]) -> str:
        extra, lacking = sorted(set(members) - expected), sorted(expected - set(members))
        example = "".join(f"; {patient} has {self.describe(patient)}" for patient in (extra + lacking)[:1])
        repeats = len(members) - len(set(members))
        return f"{len(extra)} too many {extra[:3]}, {len(lacking)} too few {lacking[:3]}, {repeats} repeated{example}"

    def describe(self, patient: str) -> str:
        events = sorted(self._timelines[patient].items(), key=lambda entry: entry[0].time)
        return "; ".join(
            " ".join(str(fact) for fact in (site, *event[3:]) if fact not in (None, "")) for event, site in events
        )

    def _judge_all(self, key: object, missing: Sequence[str], judge: Callable[[list[Event]], Any]) -> dict[str, Any]:
        question = json.dumps([key, missing])
        verdicts = self._verdicts[question + (json.dumps(self.descendants) if '"under"' in question else "")]
        by_site = '"where"' in question or '"site"' in question
        for patient in set(self._changes[verdicts.changes_seen :]):
            held = self._timelines[patient].items()
            events = [event._replace(site=site) if by_site else event for event, site in held if site not in missing]
            verdict = judge(events)
            if verdict is None:
                verdicts.by_patient.pop(patient, None)
            else:
                verdicts.by_patient[patient] = verdict
        verdicts.changes_seen = len(self._changes)
        return verdicts.by_patient

    def _follower(self, site: str) -> Callable[[Event, bool], None]:
        def follow(event: Event, live: bool) -> None:
            if event.patient and event.patient.startswith(self._queried_patients):
                self._live_by_code[event.code] += 1 if live else -1
                for unit in (None, event.unit):
                    holders = self._holders[(event.code, unit), site]
                    holders[event.patient] += 1 if live else -1
                    if not holders[event.patient]:
                        del holders[event.patient]
                if live:
                    self._timelines[event.patient][event] = site
                else:
                    del self._timelines[event.patient][event]
                self._changes.append(event.patient)

        return follow
