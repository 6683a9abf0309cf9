"""In which versions of its site each write is, from acknowledgments, censuses, exports and the order of time."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from itertools import accumulate
from math import inf

from ..eventfile import events_in
from ..history import NOT_SENT, Answer, Attempt, Event, Export, History, Write, unread_sites
from ..names import Names, writes_in


@dataclass
class Snapshot:
    id: str
    versions: dict[str, int]
    first_seen: float
    vocabulary: int
    made: float
    """When it was first seen, or asked for if that query could wait for a site."""


@dataclass
class Fate:
    """What is known of one write. Sound evidence has `absent_at < present_at`."""

    write: Write
    attempts: list[Attempt] = field(default_factory=list)
    present_at: float = inf
    present_because: str = ""
    absent_at: float = -1
    absent_because: str = ""

    @property
    def acknowledged(self) -> float:
        return self.first_answered(200)

    @property
    def refused(self) -> bool:
        """True if every try that arrived was refused. After a try with no answer it might still be applied."""
        arrived = [attempt.status for attempt in self.attempts if attempt.status != NOT_SENT]
        return bool(arrived) and all(400 <= status < 500 for status in arrived)

    def first_answered(self, *statuses: int) -> float:
        return min((attempt.end for attempt in self.attempts if attempt.status in statuses), default=inf)

    def observe(self, version: int, present: bool, because: str) -> None:
        if present and version < self.present_at:
            self.present_at, self.present_because = version, because
        if not present and version > self.absent_at:
            self.absent_at, self.absent_because = version, because

    def __str__(self) -> str:
        return f"{self.write.kind} #{self.write.number} at {self.write.site}"


class Visibility:
    def __init__(self, history: History) -> None:
        self.names = Names(history.header.tag)
        self.fates = {write.number: Fate(write) for write in history.all(Write)}
        self.by_site: dict[str, list[Fate]] = defaultdict(list)
        self.snapshots: dict[str, Snapshot] = {}
        self._seen: dict[str, list[tuple[float, int]]] = defaultdict(list)
        self._successors = {fate.write.replaces: fate for fate in self.fates.values()}
        self._highest: dict[str, tuple[list[float], list[int]]] = {}
        for fate in self.fates.values():
            self.by_site[fate.write.site].append(fate)
        for attempt in history.all(Attempt):
            self._read_attempt(attempt)
        for answer in sorted(history.all(Answer), key=lambda answer: answer.end):
            self._read_answer(answer)
        for export in history.all(Export):
            self._read_export(export)
        self._exclude_the_past()

    def made(self, read: Answer | Export) -> float:
        """When the snapshot that the read asked for was made. The newest is as new as the read."""
        asked = self.snapshots.get(read.asked_snapshot or "")
        return asked.made if asked else 0 if read.asked_snapshot else read.start

    def highest_seen(self, site: str, before: float) -> int:
        """The highest version of the site that any client had been told."""
        times, highest = self._highest.get(site, ([], []))
        return highest[earlier - 1] if (earlier := bisect_left(times, before)) else -1

    def doubts(self) -> dict[str, list[int]]:
        """For each snapshot that cannot be rebuilt yet, the writes that it may or may not hold."""
        doubts: dict[str, list[int]] = defaultdict(list)
        for site, fates in self.by_site.items():
            ordered = sorted(
                (each.versions[site], each.id) for each in self.snapshots.values() if site in each.versions
            )
            versions = [version for version, _ in ordered]
            for fate in fates:
                between = slice(bisect_right(versions, fate.absent_at), bisect_left(versions, fate.present_at))
                for _, snapshot in ordered[between]:
                    # An unload shows only in that its source's marker has gone.
                    doubts[snapshot].append(fate.write.number if fate.write.events else fate.write.replaces or 0)
        return doubts

    def _read_attempt(self, attempt: Attempt) -> None:
        fate = self.fates[attempt.write]
        fate.attempts.append(attempt)
        if attempt.status == 200 and "version" in attempt.body:
            fate.observe(attempt.body["version"], True, f"acknowledged by {attempt.node}")
            self._seen[fate.write.site].append((attempt.end, attempt.body["version"]))

    def _read_answer(self, answer: Answer) -> None:
        if "snapshot" not in answer.body:
            return
        name, versions = answer.body["snapshot"]["id"], answer.body["snapshot"]["versions"]
        self.snapshots.setdefault(
            name,
            Snapshot(
                name,
                versions,
                answer.end,
                answer.body["snapshot"].get("vocabularyVersion", 0),
                answer.start if answer.wait_ms else answer.end,
            ),
        )
        for site, version in versions.items():
            self._seen[site].append((answer.end, version))
        if not answer.buckets:
            return
        members = set(answer.body.get("members") or answer.body.get("certainMembers") or [])
        missing, because = unread_sites(answer), f"census of {name}"
        for fate in filter(None, map(self.fates.get, writes_in(answer.buckets))):
            if (site := fate.write.site) in versions and fate.write.events:
                present = fate.write.events[-1].patient in members
                if present or site not in missing:
                    self._read_marker(fate, versions[site], present, because)

    def _read_export(self, export: Export) -> None:
        if export.status == 200:
            ids = _ids_in(export.body["csv"])
            self._seen[export.site].append((export.end, export.body["version"]))
            because = f"export of {export.body['snapshot']} by {export.node}"
            for fate in self.by_site[export.site]:
                if fate.write.events:
                    self._read_marker(fate, export.body["version"], fate.write.events[-1].id in ids, because)

    def _read_marker(self, fate: Fate, version: int, present: bool, because: str) -> None:
        """A load of a source is acknowledged before the next is sent, which removes its marker."""
        successor = self._successors.get(fate.write.number)
        if successor and (present or version >= fate.present_at):
            successor.observe(version, not present, because)
            present = True
        fate.observe(version, present, because)

    def _exclude_the_past(self) -> None:
        """A version that a client had seen before a write was first sent cannot hold that write."""
        for site, seen in self._seen.items():
            seen.sort()
            self._highest[site] = [time for time, _ in seen], list(accumulate((version for _, version in seen), max))
            for fate in self.by_site[site]:
                past = self.highest_seen(site, fate.write.sent)
                fate.observe(past, False, "that version was seen before the write was sent")


@cache
def _ids_in(text: str) -> set[str]:
    """Cached, because the recorder reads the evidence again and again while its clients run."""
    return {event.id for event in events_in(text)}


def exported_events(export: Export) -> list[Event]:
    return events_in(export.body["csv"])
