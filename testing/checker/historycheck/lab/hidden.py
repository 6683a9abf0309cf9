"""Faults of one node that the product's own clients have to hide."""

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from ..judge.outages import SETTLE_SECONDS
from ..record.clients import Clients
from .scene import Kind, Scene

_FAULT_SECONDS = 8
"""With the schedule's own hold, it outlasts the time for which a client avoids a failed node."""


@contextmanager
def _beside_clients(fault: Callable[[Scene], AbstractContextManager[None]], scene: Scene) -> Iterator[None]:
    time.sleep(SETTLE_SECONDS)
    with Clients(scene.nodes.cluster, scene.history) as clients:
        if scene.group == "gateway":
            answer = scene.recorder.readers.census(None, [0], scene.victims[0]).body
            clients.add_readers(
                scene.recorder.writers.names.census_text([0]), answer["snapshot"]["id"], answer["count"]
            )
        else:
            clients.add_writer(scene.group)
        with clients.calling():
            time.sleep(1)
            scene.fault.start = scene.history.now()
            with fault(scene):
                scene.fault.applied = scene.history.now()
                time.sleep(_FAULT_SECONDS)
                yield


def _cut_from(scene: Scene, lost: list[str]) -> AbstractContextManager[None]:
    scene.fault.detail = f"cut from {lost}"
    return scene.nodes.network.dropping([(scene.victims, lost), (lost, scene.victims)])


def _cut_from_ledger(scene: Scene) -> AbstractContextManager[None]:
    return _cut_from(scene, scene.replicas(["ledger"]))


def _cut_from_a_site(scene: Scene) -> AbstractContextManager[None]:
    return _cut_from(scene, scene.replicas([scene.random.choice(scene.recorder.writers.sites)]))


def _cut_from_all(scene: Scene) -> AbstractContextManager[None]:
    return _cut_from(scene, scene.others)


@contextmanager
def pause(scene: Scene) -> Iterator[None]:
    scene.nodes.pause(scene.victims)
    yield
    scene.nodes.resume(scene.victims)


AT_A_GATEWAY = {
    "gateway-without-ledger": Kind(partial(_beside_clients, _cut_from_ledger), "gray", 0, "nftables"),
    "gateway-without-site": Kind(partial(_beside_clients, _cut_from_a_site), "gray", 0, "nftables"),
    "silent-gateway": Kind(partial(_beside_clients, pause), "down", 0),
}
AT_A_LEADER = {
    "cut-off-leader": Kind(partial(_beside_clients, _cut_from_all), "down", 0, "nftables"),
    "leader-without-ledger": Kind(partial(_beside_clients, _cut_from_ledger), "gray", 0, "nftables"),
}
