"""Runs the clients at steady rates, and afterwards asks the cluster whatever the judge will need to know."""

import gc
import os
import secrets
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random
from urllib.parse import urlsplit

from ..cluster import Cluster
from ..history import Finding, Header, History, MachineLoad, Sighting
from ..judge.eras import eras, may_be_asked
from ..judge.visibility import Visibility
from ..names import censuses_for
from .admin import Admin
from .consents import Consents
from .flood import Flood
from .late_acts import LateActs
from .readers import Readers
from .researchers import Researcher
from .sources import Source
from .writers import Writers

Turn = Callable[[Random], None]
_PROBES_PER_SITE_SECOND = 3
_RETRY_AFTER_END_SECONDS = 30
_SELF_RELEASE_SECONDS = 5
_CENSUS_SECONDS = 60
"""A cluster that has lost its data leaves doubts without end. They fail the run as they are."""


class Recorder:
    def __init__(
        self,
        cluster: Cluster,
        history: History,
        seed: int,
        faults_known: bool,
        pace: float,
        lacks: list[str],
        later_site: str = "",
    ) -> None:
        self._cluster = cluster
        self._history = history
        self._random = Random(seed)
        self._pace = pace
        self._stopping = threading.Event()
        self._clients: list[threading.Thread] = []
        empty = self._is_empty()
        tag = "zq" + ("" if empty else secrets.token_hex(3))
        hosts = {node: urlsplit(url).hostname or "" for node, url in cluster.urls.items()}
        epoch_seconds = time.time() - history.now()
        history.add(Header(seed, tag, cluster.groups, empty, faults_known, epoch_seconds, cluster.tls, hosts, lacks))
        self.writers = Writers(cluster, history, [site for site in history.header.sites if site != later_site])
        self.readers = Readers(cluster, history, self.writers)
        self.admin = Admin(cluster, history, self.writers.give_up)
        self.flood = Flood(cluster, history, self.writers, self.readers)
        self.consents: Consents | None = None

    def start(self, one_vocabulary: bool = False, withdrawals: float = 0, late_acts: bool = False) -> None:
        """A ledger that is lost may use a vocabulary's number again, so such a run keeps to one."""
        writers, readers = self.writers, self.readers
        self.admin.keeps_one_vocabulary = one_vocabulary
        for site in writers.sites:
            writers.first_load(site, self._random)
        writers.first_visits(Random(f"visits {self._history.header.seed}"))
        own_vocabulary = self._history.header.began_empty
        if own_vocabulary:
            self.admin.load_vocabulary(self._random)
        for query in readers.queries[:10]:
            readers.ask(query, self._random)
        late = LateActs(self._cluster, self._history) if late_acts else None
        if withdrawals:
            self.consents = Consents(self._cluster, self._history, writers, late)
            self.consents.enrol(self._random)
        has_sources = "sources" not in self._history.header.lacks
        self._history.mark("load-start")
        self.every(writers.probe, _PROBES_PER_SITE_SECOND * len(writers.sites), at_once=50 * len(writers.sites))
        for turn, per_second, at_once in [
            (writers.write, 10, 60),
            (writers.repeat, 2, 10),
            (writers.chain, 0.5, 3),
            (writers.conflict, 0.5, 4),
            (writers.correction, 1.2 if len(writers.sites) > 1 else 0, 12),
            (writers.large_write, 0.1, 1),
            (writers.bulk_load, 0.12, 2),
            (self.admin.load_vocabulary, 0.04 * (own_vocabulary and not one_vocabulary), 1),
            (readers.query, 7, 60),
            (readers.query_again, 3, 30),
            (readers.walk_away, 0.5, 2),
            (readers.export_any, 0.15, 2),
            (lambda random: self.admin.issue_and_revoke(self._cluster.nodes_of(writers.sites), random), 0.12, 2),
            (writers.visit, 0.4, 4),
            (writers.dense_correction, 0.2 if len(writers.sites) > 1 else 0, 3),
            (readers.query_shortcut, 2, 20),
            *((Researcher(self.admin, readers, role).query, 1, 10) for role in ("members", "counts")),
            # The first site is the one that may be restored, which would undo a source's steps.
            *((Source(writers, site).step, 0.2 * has_sources, 1) for site in writers.sites[1:]),
            (readers.query_exits, 1.5 * bool(readers.with_exits), 15),
            (readers.query_and_wait, 0.4 * ("waits" not in self._history.header.lacks), 12),
        ]:
            if per_second:
                self.every(turn, per_second * self._pace, at_once)
        if self.consents:
            # Frequent acts go one at a time, since one that is overtaken is rightly refused.
            self.every(self.consents.change, 0.3 * withdrawals * self._pace, 1 if withdrawals > 1 else 2)
            self.every(self.consents.call_roll, 4 * self._pace, 30)
            self.every(self.consents.ask_whether_erased, 0.3 * self._pace, 1)
        if late:
            self.every(partial(self._pin_and_release, late), 0.6 * self._pace, 1)
            self.every(partial(self.admin.revoke_before_a_copy, late), 0.4 * self._pace, 2)
            self.every(late.repeat_one, 6 * self._pace, 10)
        self._spawn(self._watch_machine)
        if not self._history.header.faults_known:
            for node in self._cluster.nodes_of(writers.sites):
                self._spawn(partial(self._watch_node, node))

    def every(self, turn: Turn, per_second: float, at_once: int) -> None:
        """Starts turns on time even while earlier ones hang, so that one dead node does not silence a client."""
        random, slots = Random(self._random.random()), threading.Semaphore(at_once)

        def take(own: Random) -> None:
            try:
                turn(own)
            except Exception:
                self._history.add(Finding("checker", self._history.now(), traceback.format_exc()))
            finally:
                slots.release()

        def keep_time() -> None:
            with ThreadPoolExecutor(at_once) as clients:
                while not self._stopping.wait(random.uniform(0.5, 1.5) / per_second):
                    own = Random(random.random())
                    if slots.acquire(blocking=False):
                        clients.submit(take, own)

        self._spawn(keep_time)

    def abort(self) -> None:
        self._stopping.set()
        self.writers.give_up.set()

    def finish(self, patience_seconds: float) -> None:
        self._history.mark("load-end")
        self._stopping.set()
        late = self._await_serving(patience_seconds)
        if late:
            self._history.add(Finding("recovers", self._history.now(), f"after the last fault, not serving: {late}"))
        timer = threading.Timer(0 if late else _RETRY_AFTER_END_SECONDS, self.writers.give_up.set)
        timer.start()
        for client in self._clients:
            client.join()
        timer.cancel()
        time.sleep(_SELF_RELEASE_SECONDS)
        self._history.mark("final")
        self.settle_doubts()
        if late:
            return
        if self.consents:
            self.consents.erase_at_last(self._random)
        with ThreadPoolExecutor(4) as clients:
            queries = [*self.readers.queries, *self.readers.shortcuts, *self.readers.with_exits]
            list(clients.map(lambda query: self.readers.ask(query, Random(query.number)), queries))
            replicas = [(site, node) for site in self.writers.sites for node in self._cluster.groups[site]]
            list(clients.map(lambda replica: self.readers.export(replica[0], replica[1], None), replicas))
        self.settle_doubts()
        self.admin.read_audit_trail()

    def settle_doubts(self, strides: tuple[int, ...] = (8, 1, 1)) -> None:
        """Takes a full census, then asks each snapshot about the writes that it may or may not hold."""
        for buckets in censuses_for(range(self.writers.newest + 1)):
            self.readers.census(None, buckets, self.readers.gateway(self._random))
        # What one snapshot holds bounds its neighbours, so a sample first saves most of the questions.
        for stride in strides:
            era = eras(History(self._history.records))[-1]
            seen = Visibility(era)
            reachable = {name for name, each in seen.snapshots.items() if may_be_asked(era, each.first_seen)}
            doubts = [doubt for doubt in seen.doubts().items() if doubt[0] in reachable][::stride]
            questions = [(snapshot, buckets) for snapshot, writes in doubts for buckets in censuses_for(writes)]
            if not questions or not self._take_censuses(questions):
                return

    def _pin_and_release(self, late: LateActs, random: Random) -> None:
        if snapshot := self.readers.census(None, [0], self.readers.gateway(random)).body.get("snapshot"):
            late.pin_and_release(snapshot["id"], random)

    def _take_censuses(self, questions: list[tuple[str, list[int]]]) -> bool:
        failures: list[str] = []
        until = time.monotonic() + _CENSUS_SECONDS

        def ask(question: tuple[str, list[int]]) -> None:
            if len(failures) < 16 and time.monotonic() < until:
                answer = self.readers.census(*question, self.readers.gateway(self._random))
                if answer.status != 200 and answer.end - answer.start > 1:
                    failures.append(question[0])

        with ThreadPoolExecutor(8) as clients:
            list(clients.map(ask, questions))
        return len(failures) < 16 and time.monotonic() < until

    def _await_serving(self, patience_seconds: float) -> list[str]:
        until = time.monotonic() + patience_seconds
        nodes = self._cluster.nodes_of(self.writers.sites)
        while (late := [node for node in nodes if not self._cluster.serves(node)]) and time.monotonic() < until:
            time.sleep(0.5)
        return late

    def _is_empty(self) -> bool:
        for _ in range(20):
            reply = self._cluster.request(self._cluster.groups["gateway"][0], "POST", "/v1/queries", {"query": '"*"'})
            if reply.status == 200:
                return bool(reply.json()["count"] == 0)
            time.sleep(0.5)
        return False

    def _watch_node(self, node: str) -> None:
        last = None
        while not self._stopping.wait(0.25):
            status = self._cluster.status(node)
            if (seen := (status.get("state") == "serving", bool(status.get("leader")))) != last:
                self._history.add(Sighting(node, self._history.now(), *seen))
                last = seen

    def _watch_machine(self) -> None:
        while True:
            # A full collection over the growing record would stop every client, and make the answers seem late.
            gc.freeze()
            before = self._history.now()
            if self._stopping.wait(1):
                return
            load = os.getloadavg()[0] / (os.cpu_count() or 1)
            self._history.add(MachineLoad(before, round(load, 2), round(self._history.now() - before - 1, 3)))

    def _spawn(self, client: Callable[[], None]) -> None:
        self._clients.append(threading.Thread(target=client, daemon=True))
        self._clients[-1].start()
