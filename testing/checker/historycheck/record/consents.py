"""A few volunteers withdraw, come back and are erased, while a client keeps calling their roll."""

import time
from random import Random

from ..cluster import Cluster
from ..history import Consent, Event, Finding, History, RollCall
from ..names import FIRST_DAY, Names
from .late_acts import Copy, LateActs
from .writers import Writers

_PATH = "/v1/admin/withdrawals"
_ERASABLE = 4
_TIMEOUT_MS = 4000
_ERASURE_SECONDS = 120


class Consents:
    def __init__(self, cluster: Cluster, history: History, writers: Writers, late: LateActs | None) -> None:
        self._cluster = cluster
        self._history = history
        self._writers = writers
        self._late = late
        self._names = Names(history.header.tag)
        self._snapshots: list[str] = []

    def enrol(self, random: Random) -> None:
        """Each has A at one site and B at the next, so half of an erasure would show."""
        sites, names = self._writers.sites, self._names
        for place, site in enumerate(sites):
            events = [
                Event(names.event_id(site, f"{patient}{code}"), 1, patient, names.consent_code(code), FIRST_DAY)
                for number, patient in enumerate(names.volunteers)
                for step, code in enumerate("AB")
                if (number + step) % len(sites) == place
            ]
            self._writers.deliver(self._writers.note(site, "write", events), random)
        self._history.mark("volunteers", " ".join(sites))

    def change(self, random: Random) -> None:
        order = random.choices(["hide", "undo", "erase"], [5, 5, 1])[0]
        volunteers = self._names.volunteers
        patients = [random.choice(volunteers[:_ERASABLE])] if order == "erase" else random.sample(volunteers, 2)
        self._send(order, patients, random, self._late)

    def change_all(self, random: Random) -> None:
        """For a ledger to forget."""
        others = self._names.volunteers[_ERASABLE:]
        hidden = random.sample(others, len(others) // 2)
        self._send("hide", hidden, random)
        self._send("undo", [patient for patient in others if patient not in hidden], random)

    def call_roll(self, random: Random) -> None:
        torn = random.random() < 0.3
        a, b = map(self._names.consent_code, "AB")
        request = {"query": f'"{a}" {"AND NOT" if torn else "OR"} "{b}"', "members": True, "timeoutMs": _TIMEOUT_MS}
        if self._snapshots and random.random() < 0.5:
            request["snapshot"] = random.choice(random.choice([self._snapshots[:3], self._snapshots]))
        node, start = random.choice(self._cluster.groups["gateway"]), self._history.now()
        body = self._cluster.request(node, "POST", "/v1/queries", request).json()
        if "snapshot" in body:
            snapshot, complete = body["snapshot"], "members" in body
            members = body["members"] if complete else body.get("certainMembers", [])
            self._snapshots.append(snapshot["id"])
            sites = list(snapshot["versions"])
            self._history.add(RollCall(start, self._history.now(), snapshot["id"], sites, torn, complete, members))

    def ask_whether_erased(self, random: Random) -> None:
        self._is_erased(random)

    def erase_at_last(self, random: Random) -> None:
        """So that every run has a complete erasure to judge."""
        self._send("erase", self._names.volunteers[:1], random)
        until = time.monotonic() + _ERASURE_SECONDS
        while not self._is_erased(random):
            if time.monotonic() > until:
                self._history.add(Finding("stays-erased", self._history.now(), "the last erasure does not complete"))
                return
            time.sleep(1)

    def _is_erased(self, random: Random) -> bool:
        acts = [act for act in self._history.all(Consent) if (act.order, act.status) == ("erase", 200)]
        node = random.choice(self._cluster.groups["ledger"])
        if not acts or not self._cluster.request(node, "GET", _PATH).json().get("complete"):
            return False
        self._history.mark("erased", " ".join({patient for act in acts for patient in act.patients}))
        return True

    def _send(self, order: str, patients: list[str], random: Random, late: LateActs | None = None) -> None:
        node, start = random.choice(self._cluster.groups["ledger"]), self._history.now()
        request = {"patients": patients, "erase": order == "erase", "undo": order == "undo"}
        if late:
            reply = late.send(Copy("POST", _PATH, request), random)
        else:
            reply = self._cluster.request_in_turn(node, "POST", _PATH, request, timeout=60)
        self._history.add(Consent(order, patients, start, self._history.now(), reply.status))
