"""One ledger disk goes back just after every kind of act, of which only a bare majority of the ledger has heard."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..history import Finding, Json
from ..judge.outages import RECOVERY_SECONDS
from ..record.admin import Admin, new_token
from .scene import Scene

_ACT_SECONDS = 8
_HEAD_START_SECONDS = 10

Proof = Callable[[], bool]
"""Whether an act that was acknowledged is still in force."""


class _Acts:
    """Each act gives its proof, or None if it was not acknowledged."""

    def __init__(self, scene: Scene, leader: str) -> None:
        self._scene, self._cluster, self._leader = scene, scene.nodes.cluster, leader
        self._gateway = self._cluster.groups["gateway"][0]
        self._query = scene.recorder.writers.names.census_text([0])
        self._pinned = self._snapshot()
        self._is_pinned = self._admin("PUT", f"pins/{self._pinned}", {})
        self._kept = self._keep()
        while (snapshot := self._snapshot()) == self._pinned and snapshot:
            time.sleep(0.1)
        self._unpinned = snapshot

    def pin(self) -> Proof | None:
        done = self._admin("PUT", f"pins/{self._unpinned}", {})
        return (lambda: self._unpinned in self._pins()) if done else None

    def release(self) -> Proof | None:
        done = self._is_pinned and self._admin("DELETE", f"pins/{self._pinned}", None)
        return (lambda: self._pinned not in self._pins()) if done else None

    def token(self) -> Proof | None:
        token, grant = new_token("counts")
        done = self._admin("PUT", f"tokens/{Admin.name_of(token)}", grant)
        return (lambda: self._read("/v1/token", token) == 200) if done else None

    def record(self) -> Proof | None:
        record = self._keep()
        return (lambda: self._read(f"/v1/records/{record}") == 200) if record else None

    def drop(self) -> Proof | None:
        path = f"/v1/records/{self._kept}"
        done = self._kept and self._cluster.request(self._gateway, "DELETE", path, timeout=_ACT_SECONDS).status == 200
        return (lambda: self._read(path) == 404) if done else None

    def definition(self) -> Proof | None:
        name = f"study{self._scene.random.getrandbits(30)}"
        body = {"name": name, "query": self._query}
        done = self._cluster.request(self._gateway, "POST", "/v1/definitions", body, _ACT_SECONDS).status == 200
        return (lambda: "snapshot" in self._ask({"query": f'SAVED "{name}@1"'})) if done else None

    def _admin(self, method: str, path: str, body: Json | None) -> bool:
        turn, key = self._cluster.take_turn(self._leader).json().get("turn"), str(self._scene.random.getrandbits(60))
        reply = self._cluster.request(self._leader, method, f"/v1/admin/{path}", body, _ACT_SECONDS, turn=turn, key=key)
        return reply.status == 200

    def _ask(self, request: Json) -> Json:
        return self._cluster.request(self._gateway, "POST", "/v1/queries", request, _ACT_SECONDS).json()

    def _snapshot(self) -> str:
        return str(self._ask({"query": self._query}).get("snapshot", {}).get("id", ""))

    def _keep(self) -> str:
        return str(self._ask({"query": self._query, "keep": True}).get("record", {}).get("id", ""))

    def _pins(self) -> list[str]:
        overview = self._cluster.request(self._leader, "GET", "/v1/admin/ledger").json()
        return [pin["snapshot"] for pin in overview.get("pins", [])]

    def _read(self, path: str, token: str | None = None) -> int:
        return self._cluster.request(self._gateway, "GET", path, token=token).status


@contextmanager
def forget_acts(scene: Scene) -> Iterator[None]:
    """The sites' own calls would witness any act, so they cannot reach the ledger meanwhile.

    Three ledger nodes may then lose the audit entries of queries, so only five have their gateways running.
    """
    nodes, cluster = scene.nodes, scene.nodes.cluster
    ledger, gateways = scene.replicas(["ledger"]), scene.replicas(["gateway"])
    sites = [node for node in scene.victims if node not in ledger + gateways]
    leader, forgetter, *rest = sorted(ledger, key=lambda node: not cluster.status(node).get("leader"))
    keepers, laggards = [leader, *rest[: len(ledger) // 2 - 1]], rest[len(ledger) // 2 - 1 :]
    acts = _Acts(scene, leader)
    kinds = [acts.pin, acts.release, acts.token, acts.record, acts.drop, acts.definition]
    with ThreadPoolExecutor(len(kinds) + 1) as admins:
        if len(ledger) < 5:
            nodes.kill(gateways)
        with nodes.network.dropping([(sites, ledger), (ledger, sites)]):
            nodes.pause([*laggards, forgetter])
            nodes.disks.take_copy(forgetter, whole_disk=True)
            nodes.kill(laggards)
            nodes.resume([forgetter])
            # It is repeated until it succeeds, and the judge then demands it of every later snapshot.
            admins.submit(scene.recorder.admin.load_vocabulary, scene.random)
            begun = {kind.__name__: admins.submit(kind) for kind in kinds}
            time.sleep(_ACT_SECONDS)
            proofs = {name: proof for name, act in begun.items() if (proof := act.result())}
            nodes.kill([*keepers, forgetter, *(gateways if len(ledger) >= 5 else [])])
        nodes.disks.restore_copy(forgetter, whole_disk=True)
        scene.fault.detail = f"{forgetter} is rolled back, behind: {laggards}, acknowledged: {sorted(proofs)}"
        # A gateway may have saved a mark, which is luck.
        scene.restart([forgetter, *laggards])
        time.sleep(_HEAD_START_SECONDS)
        yield
        scene.restart([*keepers, *gateways])
    until = time.monotonic() + RECOVERY_SECONDS
    while time.monotonic() < until and not all(map(cluster.serves, ledger + gateways)):
        time.sleep(0.5)
    while (lost := [name for name, proof in proofs.items() if not proof()]) and time.monotonic() < until:
        time.sleep(1)
    if lost:
        scene.history.add(Finding("acts-kept", scene.history.now(), f"one disk went back, and undid {lost}"))
