"""Carries a schedule out: picks each fault's victims at the last moment, and times their recovery."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from random import Random

from ..history import Fault, Finding, History
from ..judge.outages import RECOVERY_SECONDS
from ..record.recorder import Recorder
from .acts import Acts
from .faults import KINDS, leaves_node_running
from .nodes import Nodes
from .operator import StuckError
from .scene import Scene
from .schedule import ACT, EVERYBODY, Planned
from .upgrade import upgrade_stranded

_REST_OF_THE_RUN_SECONDS = 3600
_CALM_SECONDS = 2.5
_COMPACTION_WAIT_SECONDS = 1.5


class Nemesis:
    def __init__(self, nodes: Nodes, history: History, recorder: Recorder, foreign: Nodes | None) -> None:
        self._foreign = foreign
        self._nodes = nodes
        self._cluster = nodes.cluster
        self._history = history
        self._recorder = recorder
        self._acts = Acts(nodes, history, recorder)
        self._undone: list[Fault] = []
        self._available = {
            "": True,
            "disk images": nodes.disks.are_images,
            "nftables": nodes.network.can_filter,
            "nftables, without TLS": nodes.network.can_filter and not self._cluster.tls,
            "disk images and nftables": nodes.disks.are_images and nodes.network.can_filter,
            "libfaketime": nodes.can_move_clocks,
            "no TLS": not self._cluster.tls,
            "strace": nodes.can_tamper,
            "nftables and strace": nodes.network.can_filter and nodes.can_tamper,
        }
        for name, kind in KINDS.items():
            if not self._available[kind.needs]:
                history.mark("skipped", f"{name} needs {kind.needs}; a pause took its turns")

    def run(self, episode: list[Planned]) -> bool:
        """Returns False if the cluster did not become whole again, after which no further fault would be fair."""
        # `restart` does not pause between nodes either.
        time.sleep(0 if all(each.kind == "upgrade" for each in episode) else _CALM_SECONDS)
        began = self._history.now()
        faults: list[Fault] = []
        try:
            with ThreadPoolExecutor(len(episode)) as lanes:
                acts = [
                    self._acts.prepare(each.kind, each.group, Random(each.seed)) for each in episode if each.aim == ACT
                ]
                running = [lanes.submit(act) for act in acts]
                running += [lanes.submit(self._inject, each, faults) for each in episode if each.aim != ACT]
                while wait(running, timeout=0.2).not_done:
                    self._note_recoveries()
                for lane in running:
                    lane.result()
            return self.await_whole(began)
        except StuckError as stuck:
            self._history.add(Finding("recovers", self._history.now(), str(stuck)))
            # Its nodes keep their excuse, so that the one failure is not also reported as every late reply.
            for fault in faults:
                fault.recovered = self._history.now() + _REST_OF_THE_RUN_SECONDS
            return False
        finally:
            for fault in faults:
                fault.recovered = fault.recovered or self._history.now()
                self._history.add(fault)

    def await_whole(self, episode_began: float) -> bool:
        until = self._history.now() + RECOVERY_SECONDS
        while True:
            for node in self._nodes.take_crashed():
                last_words = self._nodes.log(node).read_text(errors="replace")[-500:]
                self._history.add(Finding("stays-up", self._history.now(), f"{node} ended by itself: {last_words}"))
                self._nodes.start([node])
            late = {node for node in self._nodes.names if not self._cluster.serves(node)}
            self._note_recoveries()
            if not late:
                return True
            upgrade_stranded(self._nodes, late, episode_began, self._history)
            if self._history.now() > until:
                states = {node: self._cluster.status(node) for node in sorted(late)}
                detail = f"{RECOVERY_SECONDS} s after the faults ended: {states}"
                self._history.add(Finding("recovers", until - RECOVERY_SECONDS, detail))
                return False
            time.sleep(0.2)

    def _note_recoveries(self) -> None:
        for fault in list(self._undone):
            if all(map(self._cluster.serves, fault.nodes)):
                fault.recovered, fault.said_serving = self._history.now(), True
                self._undone.remove(fault)

    def _inject(self, planned: Planned, faults: list[Fault], catching_up: list[str] | None = None) -> None:
        random = Random(planned.seed)
        name = planned.kind if self._available[KINDS[planned.kind].needs] else "pause"
        time.sleep(planned.delay_seconds)
        victims, leaders = self._aim(planned, random, catching_up or [])
        if not victims:
            return
        if name in ("old-files", "old-disk-image"):
            self._keep_copy(victims[0], name == "old-disk-image", random, faults)
        during = self._await_catch_up(catching_up[0]) if catching_up else self._await_compaction(victims[0], random)
        fault = Fault(name, victims, KINDS[name].effect, self._history.now(), during=during)
        fault.hit_leader = not leaders.isdisjoint(victims)
        faults.append(fault)
        with KINDS[name].inject(Scene(self._nodes, self._history, self._recorder, fault, random, self._foreign)):
            fault.applied = fault.applied or self._history.now()
            time.sleep(planned.hold_seconds)
            fault.healing = self._history.now()
        if leaves_node_running(name):
            fault.recovered = self._history.now()
        else:
            self._undone.append(fault)
        if planned.sequel:
            self._inject(planned.sequel, faults, victims)

    def _aim(self, planned: Planned, random: Random, same: list[str]) -> tuple[list[str], set[str]]:
        nodes = list(self._nodes.names if planned.group == EVERYBODY else self._cluster.groups[planned.group])
        random.shuffle(nodes)
        leaders = {node for node in nodes if self._cluster.status(node).get("leader")}
        leader_first = sorted(nodes, key=lambda node: node not in leaders)
        victims = {
            "leader": leader_first[:1],
            "follower": leader_first[-1:],
            "first": sorted(nodes)[:1],
            "outdated": sorted(set(nodes).intersection(self._nodes.outdated()))[:1],
            "majority": leader_first[: len(nodes) // 2 + 1],
            "all": nodes,
            "half": self._side_without_ledger(nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]),
            "same": same,
        }[planned.aim]
        return sorted(victims), leaders

    def _side_without_ledger(self, *sides: list[str]) -> list[str]:
        """The other side has the ledger's majority, and so has to carry on."""
        return min(sides, key=lambda side: len(set(side) & set(self._cluster.groups["ledger"])))

    def _keep_copy(self, node: str, whole_disk: bool, random: Random, faults: list[Fault]) -> None:
        """The copy that comes back is a few seconds old, or from a much earlier episode."""
        if random.random() < 0.5 and self._nodes.disks.has_copy(node, whole_disk):
            return
        pause = Fault("pause for a copy", [node], "down", self._history.now())
        self._nodes.pause([node])
        pause.applied = self._history.now()
        self._nodes.disks.take_copy(node, whole_disk)
        pause.healing = pause.recovered = self._history.now()
        self._nodes.resume([node])
        faults.append(pause)
        time.sleep(random.uniform(0.5, 2))

    def _await_compaction(self, node: str, random: Random) -> str:
        until = self._history.now() + (_COMPACTION_WAIT_SECONDS if random.random() < 0.6 else 0)
        while (compacting := self._cluster.status(node).get("compacting")) is False and self._history.now() < until:
            time.sleep(0.005)
        return "compaction" if compacting else ""

    def _await_catch_up(self, node: str) -> str:
        until = self._history.now() + 3
        while (state := self._cluster.status(node).get("state")) not in ("catching-up", "serving"):
            if self._history.now() > until:
                break
            time.sleep(0.02)
        return "catch-up" if state == "catching-up" else ""
