"""An admin's requests that the network holds back or repeats, so that they arrive after an opposed one."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from ..cluster import Cluster, Reply
from ..history import NO_ANSWER, History, Json, LateCopy

_HELD_SHARE = 0.3
_RECENT = 6


@dataclass
class Copy:
    method: str
    path: str
    body: Json | None
    turn: str = ""
    shows: Callable[[], bool | None] = lambda: None
    """Whether its effect is in force, or None if that cannot be told. It is set once the request is overruled."""


class LateActs:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self._cluster = cluster
        self._history = history
        self._copies: list[Copy] = []
        self._pinned: set[str] = set()

    def send(self, copy: Copy, random: Random, may_hold: bool = True) -> Reply:
        """Keeps the request for later. If it is held back, its sender sees a timeout."""
        node = random.choice(self._cluster.groups["ledger"])
        if (given := self._cluster.take_turn(node)).status != 200:
            return given
        copy.turn = given.json()["turn"]
        is_held = may_hold and random.random() < _HELD_SHARE
        reply = Reply(NO_ANSWER, failure="it was held back") if is_held else self._deliver(copy, node)
        self._copies.append(copy)
        return reply

    def repeat_one(self, random: Random) -> None:
        if self._copies:
            self._repeat(random.choice(random.choice([self._copies, self._copies[-_RECENT:]])), random)

    def pin_and_release(self, snapshot: str, random: Random) -> None:
        """The last two acts are opposed, in either order."""
        if snapshot in self._pinned:
            return
        self._pinned.add(snapshot)
        path = f"/v1/admin/pins/{snapshot}"
        acts = [Copy("PUT", path, {}), Copy("DELETE", path, None), Copy("PUT", path, {})][: random.randint(2, 3)]
        for act in acts[:-1]:
            self.send(act, random, may_hold=act.method == "DELETE")
        if self.send(acts[-1], random, may_hold=False).status == 200:
            acts[-2].shows = lambda: self._is_pinned_as(snapshot, acts[-2].method == "PUT", random)

    def _is_pinned_as(self, snapshot: str, pinned: bool, random: Random) -> bool | None:
        reply = self._cluster.request(random.choice(self._cluster.groups["ledger"]), "GET", "/v1/admin/ledger")
        if reply.status != 200:
            return None
        return any(pin["snapshot"] == snapshot for pin in reply.json()["pins"]) == pinned

    def _repeat(self, copy: Copy, random: Random) -> None:
        start, before = self._history.now(), copy.shows()
        reply = self._deliver(copy, random.choice(self._cluster.groups["ledger"]))
        overruled = before is False and copy.shows() is True
        self._history.add(LateCopy(f"{copy.method} {copy.path}", start, self._history.now(), reply.status, overruled))

    def _deliver(self, copy: Copy, node: str) -> Reply:
        """Only a release needs a key. The others go without, so that nothing but its turn stops a repeat."""
        key = copy.turn if copy.method == "DELETE" else None
        return self._cluster.request(node, copy.method, copy.path, copy.body, timeout=60, turn=copy.turn, key=key)
