"""Writes small histories by hand. Every reply is stated by the test, so the judge is never compared with itself."""

import unittest
from collections.abc import Callable
from typing import Any

from historycheck.history import (
    Act,
    Answer,
    Attempt,
    Event,
    Export,
    Fault,
    Header,
    History,
    Json,
    Mark,
    Query,
    Withdrawal,
    Write,
)
from historycheck.judge.verdict import judge
from historycheck.names import DAY, FIRST_DAY, Names, iso
from historycheck.queries import text_of

NAMES = Names("zq")
GROUPS = {group: [f"{group}-{number}" for number in (1, 2, 3)] for group in ("a", "b", "ledger", "gateway")}
HOSTS = {node: f"host-{node[-1]}" for nodes in GROUPS.values() for node in nodes}


def error(status: int) -> Json:
    return {"error": "no", "code": f"code-{status}", "retry": "never" if status < 500 else "elsewhere"}


def code(name: str) -> Json:
    return {"op": "code", "code": NAMES.code(name)}


def step(of: Json, gap: list[int | None] | None = None, *guards: Json) -> Json:
    return {"of": of, "gap": gap, "guards": list(guards)}


def sequence(*steps: Json, within: int | None = None) -> Json:
    return {"op": "sequence", "steps": list(steps), "within": within}


def none_between(of: Json) -> Json:
    return {"of": of, "least": 0, "most": 0, "side": "between", "range": None}


def event(name: str, patient: int, kind: str, day: int, revision: int = 1, value: float | None = None) -> Event:
    return Event(name, revision, NAMES.patient(patient), NAMES.code(kind), FIRST_DAY + day * DAY, value)


A_THEN_B = sequence(step(code("A")), step(code("B"), [1, None]))


class Story:
    """Each call takes a hundredth of a second, unless it says otherwise, and begins when the last has ended."""

    def __init__(self, faults_known: bool = False) -> None:
        lacks = ["blurring", "further-counts", "can-be-finished"]
        self.history = History([Header(0, NAMES.tag, GROUPS, True, faults_known, 0, hosts=HOSTS, lacks=lacks)])
        self.now = 0.0

    def broken(self) -> set[str]:
        """Short stories do too little, so `progress` is left to its own test."""
        return {finding.promise for finding in judge(self.history).findings} - {"progress"}

    def note(self, site: str, *events: Event, correction: str | None = None) -> Write:
        number = len(self.history.all(Write))
        marked = [*events, NAMES.marker(site, number)]
        write = Write(number, site, "write", marked, self._tick(0)[0], correction, ["a", "b"] if correction else [])
        self.history.add(write)
        return write

    def reply(self, write: Write, status: int, version: int | None = None, seconds: float = 0.01) -> Write:
        body: Json = {"version": version} if status == 200 else error(status)
        self.history.add(Attempt(f"{write.site}-3", *self._tick(seconds), status, body, write.number))
        return write

    def write(self, site: str, version: int, *events: Event) -> Write:
        return self.reply(self.note(site, *events), 200, version)

    def withdraw(self, correction: str, status: int) -> None:
        self.history.add(Withdrawal("a-1", *self._tick(), status, {}, correction))

    def census(self, a: int, b: int, *held: Write, again: bool = False) -> Answer:
        answer = self._answer(a, b, 200, {"members": [NAMES.marker_patient(write.number) for write in held]}, again)
        answer.buckets = [0]
        return answer

    def ask(
        self, a: int, b: int, *members: int, tree: Json = A_THEN_B, again: bool = False, seconds: float = 0.01
    ) -> Answer:
        body = {"count": len(members), "members": list(map(NAMES.patient, members))}
        return self._about(tree, self._answer(a, b, 200, body, again, seconds))

    def ask_without_b(
        self, a: int, b: int, certain: list[int], undetermined: int, tree: Json = A_THEN_B, seconds: float = 0.01
    ) -> Answer:
        body = {
            "missingSites": ["b"],
            "certainCount": len(certain),
            "certainMembers": list(map(NAMES.patient, certain)),
            "undeterminedCount": undetermined,
        }
        return self._about(tree, self._answer(a, b, 503, body, False, seconds))

    def refuse_query(self, status: int, snapshot: str | None = None) -> None:
        self.history.add(Answer("gateway-1", *self._tick(), status, error(status), 9000, snapshot))

    def export(self, site: str, version: int, *events: Event, node: str = "1") -> None:
        rows = [
            f"{each.id},{each.revision},{each.patient},{each.code},{iso(each.time)},,,{each.tags}" for each in events
        ]
        body = {
            "snapshot": f"at-{version}",
            "version": version,
            "csv": "\n".join(["id,revision,patient,code,time,value,unit,tags", *rows]),
        }
        self.history.add(Export(f"{site}-{node}", *self._tick(), 200, body, site))

    def fault(self, effect: str, nodes: list[str], seconds: float, leader: bool = True, kind: str = "planted") -> None:
        end = self.now + seconds
        self.history.add(Fault(kind, nodes, effect, self.now, self.now, end, end, hit_leader=leader))

    def act(self, name: str, **facts: Any) -> None:
        self.history.add(Act(name, *self._tick(), **facts))

    def mark(self, name: str) -> None:
        self.history.add(Mark(name, self._tick()[0]))

    def _about(self, tree: Json, answer: Answer) -> Answer:
        answer.query = len(self.history.all(Query))
        self.history.add(Query(answer.query, tree, text_of(tree)))
        return answer

    def _answer(self, a: int, b: int, status: int, body: Json, again: bool, seconds: float = 0.01) -> Answer:
        name = f"{a}.{b}"
        body = {**body, "status": "complete" if status == 200 else "incomplete"}
        body["snapshot"] = {"id": name, "versions": {"a": a, "b": b}}
        answer = Answer(
            "gateway-1", *self._tick(seconds), status, body, 9000, name if again else None, options=["members"]
        )
        self.history.add(answer)
        return answer

    def _tick(self, seconds: float = 0.01) -> tuple[float, float]:
        start = self.now + 0.001
        self.now = start + seconds
        return start, self.now


def plants(
    tests: type[unittest.TestCase], promise: str, faults_known: bool = False
) -> Callable[[Callable[[Story, bool], None]], None]:
    """Adds a test that the story passes as a sound cluster would tell it, and breaks `promise` when planted."""

    def add(tell: Callable[[Story, bool], None]) -> None:
        def test(case: unittest.TestCase) -> None:
            sound, planted = Story(faults_known), Story(faults_known)
            tell(sound, False)
            tell(planted, True)
            case.assertEqual(sound.broken(), set())
            case.assertIn(promise, planted.broken())

        setattr(tests, f"test_{tell.__name__}", test)

    return add
