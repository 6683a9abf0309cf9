"""Faults of the kinds that random ones passed over, while scripts showed that they lose data."""

import io
import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from zipfile import ZipFile

from ..eventfile import temporary_file
from ..history import Finding
from .forgotten_acts import forget_acts
from .hidden import AT_A_GATEWAY, AT_A_LEADER
from .repeats import repeat_changes
from .scene import Kind, Scene

_CHANGES_OF_FILES = ["fsync,fdatasync", "pwrite64", "ftruncate", "unlink,unlinkat", "rename,renameat,renameat2", "link"]
_REFUSED_PATIENTS = 500_000
_LATE_COPIES = 5


@contextmanager
def _cut_off_copies(scene: Scene) -> Iterator[None]:
    """A replica that is cut off, and so falls behind, is asked for an export and a backup."""
    (node,) = scene.victims
    with scene.nodes.network.dropping([(scene.victims, scene.others), (scene.others, scene.victims)]):
        scene.fault.applied = scene.history.now()
        time.sleep(5)
        with ThreadPoolExecutor(1) as second_client:
            export = second_client.submit(scene.recorder.readers.export, scene.group, node, None)
            _check_backup(scene, node)
            export.result()
        yield


def _check_backup(scene: Scene, node: str) -> None:
    cluster, start = scene.nodes.cluster, scene.history.now()
    sites = cluster.request(cluster.groups["ledger"][0], "GET", "/v1/admin/ledger").json()["sites"]
    due = next(site["position"] for site in sites if site["site"] == scene.group)
    if (reply := cluster.request(node, "GET", "/v1/backup", timeout=80)).status == 200:
        held = json.loads(ZipFile(io.BytesIO(reply.content)).read("halvern-backup.json"))["position"]
        if held < due:
            detail = f"a backup from {node} ends at position {held}, though {due} had been acknowledged"
            scene.history.add(Finding("copies-whole", start, detail))


@contextmanager
def _stalled_links(scene: Scene) -> Iterator[None]:
    """Calls within a group stall and then arrive together, so that entries meet votes. Slow syncs widen the window."""
    nodes, seed = scene.nodes, scene.random.getrandbits(30)
    with (
        nodes.tampering(scene.victims, "fsync,fdatasync", "delay_enter=100ms"),
        nodes.network.proxied(scene.victims, scene.victims, "stall", seed, ""),
    ):
        time.sleep(10)
        yield


@contextmanager
def _passing_errors(scene: Scene) -> Iterator[None]:
    """Some calls that change a file fail. What that left behind shows at the power cut that the schedule adds."""
    calls, error = scene.random.choice(_CHANGES_OF_FILES), scene.random.choice(["EIO", "ENOSPC"])
    when = scene.random.choice(["1", "2+5", "1+"])
    scene.fault.detail = f"{calls} gives {error} at calls {when} of each thread"
    with scene.nodes.tampering(scene.victims, calls, f"error={error}:when={when}"):
        yield
    time.sleep(5)


@contextmanager
def _hidden_ledger_damage(scene: Scene) -> Iterator[None]:
    """The leader's newest table rots while a follower is away, which then copies it. The leader is not restarted."""
    nodes, cluster = scene.nodes, scene.nodes.cluster
    leader, *followers = sorted(scene.victims, key=lambda node: not cluster.status(node).get("leader"))
    away = [scene.random.choice(followers)]
    nodes.kill(away)
    until = time.monotonic() + 60
    while not (table := nodes.disks.unsealed_table(leader)) and time.monotonic() < until:
        # A backup makes a checkpoint, and a few of those make the store compact.
        cluster.request(leader, "GET", "/v1/admin/backup")
        time.sleep(0.3)
    scene.fault.detail = nodes.disks.flip_a_bit(table, scene.random) if table else "there was no such table"
    cluster.request(leader, "GET", "/v1/admin/backup")
    yield
    scene.restart(away)


@contextmanager
def _refused_load(scene: Scene) -> Iterator[None]:
    """A large file of new patients ends in a conflict. Erasing their names may cost nobody a write or a query."""
    names = scene.recorder.writers.names
    stem = f"refused{scene.random.getrandbits(30)}-"
    first, code = names.event_id(scene.group, stem), names.code("F0")
    with temporary_file() as file:
        file.write("id,patient,code,time\n")
        file.writelines(f"{first}{each},{stem}{each},{code},2020-01-01\n" for each in range(_REFUSED_PATIENTS))
        file.write(f"{first}0,{stem}0,{code},2020-01-02\n")
        file.flush()
        done = scene.nodes.cluster.command("load", "--site", scene.group, file.name)
    if not done.returncode or f"{first}0" not in done.stderr:
        scene.history.add(Finding("conflicts", scene.fault.start, f"the load ended with: {done.stderr[-300:]}"))
    time.sleep(15)
    yield


@contextmanager
def _late_copies(scene: Scene) -> Iterator[None]:
    """Refused writes are sent again once they would pass."""
    for _ in range(_LATE_COPIES):
        scene.recorder.writers.late_copy(scene.random)
    yield


TRAPS = {
    "cut-off-copies": Kind(_cut_off_copies, "down", 0, "nftables"),
    "repeated-changes": Kind(repeat_changes, "none", 0, "no TLS"),
    "refused-load": Kind(_refused_load, "none", 0),
    "stalled-links": Kind(_stalled_links, "gray", 0, "nftables and strace"),
    "passing-errors": Kind(_passing_errors, "gray", 0, "strace", needs_state=True),
    "hidden-ledger-damage": Kind(_hidden_ledger_damage, "gray", 0, needs_state=True),
    "late-copies": Kind(_late_copies, "none", 0),
    "forgotten-acts": Kind(forget_acts, "gray", 0, "disk images and nftables", needs_state=True),
    **AT_A_GATEWAY,
    **AT_A_LEADER,
}
