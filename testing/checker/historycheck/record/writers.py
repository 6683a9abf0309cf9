"""The writing clients. Each public method is one client's turn, and follows the documented retry rule."""

import itertools
import re
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from random import Random

from ..cluster import Cluster
from ..eventfile import fields_of, temporary_file, write_file
from ..history import NO_ANSWER, Attempt, Event, History, Json, Withdrawal, Write
from ..names import Names
from .content import Content
from .dense import DenseContent

_FIRST_VISITS = 12


class Writers:
    def __init__(self, cluster: Cluster, history: History, sites: list[str]) -> None:
        self.sites = sites
        """Those in use now. The list is replaced, never changed."""
        self.newest = 0
        self.give_up = threading.Event()
        self._cluster = cluster
        self._history = history
        self.names = Names(history.header.tag)
        details = "details" not in history.header.lacks
        self.content = Content(self.names, self.sites, details)
        self._dense = DenseContent(self.names, self.sites, details)
        self._numbers = itertools.count()
        self._probes = itertools.count()
        self._recent: deque[Write] = deque(maxlen=500)
        self._loads: list[Write] = []

    def first_load(self, site: str, random: Random) -> None:
        self.deliver(self.note(site, "first", self.content.first_load(site, random)), random)

    def first_visits(self, random: Random) -> None:
        for site in self.sites * _FIRST_VISITS:
            self.deliver(self.note(site, "visit", self._dense.visit(site, random)), random)

    def visit(self, random: Random) -> None:
        """Adds to a dense patient, and corrects or retracts some such events."""
        site = random.choice(self.sites)
        events = [*(self._dense.revision(site, random) for _ in range(4)), *self._dense.visit(site, random)]
        self.deliver(self.note(site, "visit", _highest(events)), random)

    def dense_correction(self, random: Random) -> None:
        self.correction(random, self._dense)

    def probe(self, _: Random) -> None:
        """One try at each replica in turn, whatever became of the last: this is what times an outage."""
        sites = self.sites
        turn, site_number = divmod(next(self._probes), len(sites))
        site = sites[site_number]
        replicas = self._cluster.groups[site]
        self.try_once(site, replicas[turn % len(replicas)])

    def try_once(self, site: str, node: str, timeout: float = 15) -> bool:
        return self._send(self.note(site, "probe", []), node, timeout) == 200

    def begin_correction(self, first: str, last: str, withdrawn: bool, random: Random) -> Callable[[], None]:
        """Leaves one part waiting, or withdraws it. Each call of the result tries once to send the other."""
        name, sites = self._correction_name(random), sorted([first, last])

        @cache
        def part(site: str) -> Write:
            return self._part(self.content, site, name, sites, random)

        def send_last() -> None:
            self._send(part(last), self._replica(last, random), timeout=3)

        self.deliver(part(first), random)
        if withdrawn:
            self._withdraw(name, random.choice(sites), random)
        return send_last

    def leave_waiting(self, site: str, other: str, random: Random) -> Callable[[], bool]:
        """Sends the site's part of a correction. Each call of the result tries once to withdraw it there."""
        name = self._correction_name(random)
        self.deliver(self._part(self.content, site, name, sorted([site, other]), random), random)
        return lambda: self._try_to_withdraw(name, site, random) == 200

    def write(self, random: Random) -> None:
        site = random.choice(self.sites)
        write = self.note(site, "write", self._mixed(site, random))
        roll = random.random()
        if roll < 0.06:
            self._send(write, self._replica(site, random), hang_up_at=random.choice([0.5, 1]))
            if roll < 0.03:
                return
        self._together([write] * (2 if roll > 0.85 else 1), random)
        self._recent.append(write)

    def large_write(self, random: Random) -> None:
        site = random.choice(self.sites)
        self.deliver(self.note(site, "large", self.content.filler(site, 1500) + self._mixed(site, random)), random)

    def repeat(self, random: Random) -> None:
        """A late duplicate, often of events that have since been corrected or retracted."""
        if self._recent:
            write = random.choice(self._recent)
            self._send(write, self._replica(write.site, random))

    def chain(self, random: Random) -> None:
        """Each write is sent the moment that the one before, at another site, is acknowledged."""
        for site in sorted(self.sites, key=lambda _: random.random()) * 2:
            self.deliver(self.note(site, "chain", [self.content.new(site, random)]), random)

    def conflict(self, random: Random) -> None:
        site = random.choice(self.sites)
        event = self.content.fixed(site, random)
        first = self.note(site, "conflict", [event])
        if random.random() < 0.5:
            self.deliver(first, random)
        self._together([first, self._rival(site, event, random)], random)

    def late_copy(self, random: Random) -> None:
        """A copy of a refused write arrives after a higher revision has ended its conflict."""
        site = random.choice(self.sites)
        event = self.content.fixed(site, random)
        self.deliver(self.note(site, "conflict", [event]), random)
        refused = self._rival(site, event, random)
        self.deliver(refused, random)
        self.deliver(self.note(site, "conflict", [event._replace(revision=event.revision + 1)]), random)
        self.deliver(refused, random)

    def correction(self, random: Random, content: Content | None = None) -> None:
        """Moves events between sites, and then completes, withdraws, or races the last part with a withdrawal."""
        source = content or self.content
        sites = sorted(sorted(self.sites, key=lambda _: random.random())[: random.randint(2, 3)])
        name = self._correction_name(random)
        ending = random.choice(["complete", "complete", "leave", "withdraw", "race"])
        *early_sites, last_site = random.sample(sites, len(sites))

        def part(site: str) -> Write:
            return self._part(source, site, name, sites, random)

        early = [part(site) for site in early_sites]
        self._together(early, random)
        if random.random() < 0.3:
            self.deliver(self._rival(early[0].site, early[0].events[0], random), random)
        time.sleep(random.choice([0, 0, 0.3, 2]))
        if ending == "withdraw":
            self._withdraw(name, random.choice(sites), random)
        with ThreadPoolExecutor(1) as racer:
            if ending == "race":
                racer.submit(self._withdraw, name, random.choice(sites), Random(random.random()), random.random() / 20)
            last = part(last_site)
            self.deliver(last, random)
        if ending != "leave":
            self._together([*early, last], random)
            self._recent.extend(early)

    def bulk_load(self, random: Random) -> None:
        """Loads a new file with the command line, or an old one again."""
        if self._loads and random.random() < 0.25:
            write = random.choice(self._loads)
        else:
            site = random.choice(self.sites)
            events = [event for _ in range(15) for event in self.content.mixed(site, random)]
            write = self.note(site, "load", _highest(events) + self.content.filler(site, random.choice([50, 3000])))
            self._loads.append(write)
        self.run_command(write, "load")

    def run_command(self, write: Write, *words: str, java_options: str = "") -> bool:
        """Sends the write once with the command line. Returns True if it is acknowledged."""
        with temporary_file() as file:
            write_file(file, write.events)
            start = self._history.now()
            done = self._cluster.command(
                *words, "--site", write.site, *[file.name] * bool(write.events), java_options=java_options
            )
        status = {0: 200, 2: 400}.get(done.returncode, NO_ANSWER)
        body: Json = {"output": (done.stdout + done.stderr)[-300:]}
        if status == 200 and (version := re.search(r"at version (\d[\d,]*)", done.stdout)):
            body["version"] = int(version[1].replace(",", ""))
        self._history.add(Attempt("", start, self._history.now(), status, body, write.number))
        return status == 200

    def _correction_name(self, random: Random) -> str:
        return f"{self.names.tag}c{random.getrandbits(48):x}"

    def _part(self, content: Content, site: str, name: str, sites: list[str], random: Random) -> Write:
        events = [content.fixed(site, random), content.detailed(content.revision(site, random, 0.8), random)]
        return self.note(site, "part", events, name, sites)

    def _mixed(self, site: str, random: Random) -> list[Event]:
        return _highest(self.content.mixed(site, random))

    def _rival(self, site: str, event: Event, random: Random) -> Write:
        detailed = self.content.detailed(event, random)
        other = detailed if detailed != event and random.random() < 0.5 else event._replace(time=event.time + 7)
        return self.note(site, "conflict", [self.content.fixed(site, random), other])

    def note(
        self,
        site: str,
        kind: str,
        events: list[Event],
        correction: str | None = None,
        sites: list[str] | None = None,
        source: str = "",
        replaces: int | None = None,
    ) -> Write:
        number = self.newest = next(self._numbers)
        marked = [*events, self.names.marker(site, number)] if kind != "unload" else []
        write = Write(number, site, kind, marked, self._history.now(), correction, sites or [], source, replaces)
        self._history.add(write)
        return write

    def _together(self, writes: list[Write], random: Random) -> None:
        with ThreadPoolExecutor(len(writes)) as clients:
            list(clients.map(self.deliver, writes, [Random(random.random()) for _ in writes]))

    def deliver(self, write: Write, random: Random) -> None:
        """Some clients are impatient, so that their retry overtakes the first try."""
        timeout = random.choice([1, 3, 15])
        while not _is_final(self._send(write, self._replica(write.site, random), timeout)):
            timeout = min(15, timeout * 2)
            if self.gives_up(write.site):
                return

    def _send(self, write: Write, node: str, timeout: float = 15, hang_up_at: float | None = None) -> int:
        body: Json = {"events": [fields_of(event) for event in write.events]}
        if write.correction:
            body["correction"] = {"id": write.correction, "sites": write.correction_sites}
        start = self._history.now()
        reply = self._cluster.request(node, "POST", "/v1/events", body, timeout, hang_up_at)
        self._history.add(Attempt(node, start, self._history.now(), reply.status, reply.json(), write.number))
        return reply.status

    def _withdraw(self, name: str, site: str, random: Random, after_seconds: float = 0) -> None:
        time.sleep(after_seconds)
        while not _is_final(self._try_to_withdraw(name, site, random)):
            if self.gives_up(site):
                return

    def _try_to_withdraw(self, name: str, site: str, random: Random) -> int:
        node, start = self._replica(site, random), self._history.now()
        reply = self._cluster.request(node, "DELETE", f"/v1/corrections/{name}")
        self._history.add(Withdrawal(node, start, self._history.now(), reply.status, reply.json(), name))
        return reply.status

    def gives_up(self, site: str) -> bool:
        retired = self._history.act("retire-site") if site not in self.sites else None
        return self.give_up.wait(0.25) or (retired is not None and retired.site == site)

    def _replica(self, site: str, random: Random) -> str:
        return random.choice(self._cluster.groups[site])


def _is_final(status: int) -> bool:
    return 200 <= status < 500


def _highest(events: list[Event]) -> list[Event]:
    return list({event.id: event for event in sorted(events, key=lambda event: event.revision)}.values())
