"""Starts queries too heavy to finish, gives them up, and measures whether the nodes give them up too."""

import time
from concurrent.futures import ThreadPoolExecutor

from ..cluster import Cluster
from ..history import Aftermath, History
from ..names import FIRST_DAY, iso

_INSTANTS = 20_000
_PATIENCE_SECONDS = 2


def abandon_heavy_queries(cluster: Cluster, nodes: list[str], sites: list[str], history: History) -> None:
    """One patient lies at one site, which does the work, and another at two, so that a gateway does it."""
    for patient, homes in [("one-site", (sites[0], sites[0])), ("two-sites", (sites[0], sites[1]))]:
        for offset, (code, site) in enumerate(zip("XY", homes, strict=True)):
            times = (FIRST_DAY + 10 * number + 5 * offset + number % 3 for number in range(_INSTANTS))
            events = [{"patient": patient, "code": f"{patient}:{code}", "time": iso(each)} for each in times]
            cluster.request(cluster.groups[site][0], "POST", "/v1/events", {"events": events})
    for how, timeout_ms in [("timed out", _PATIENCE_SECONDS * 1000), ("lost its client", 600_000)]:
        with ThreadPoolExecutor(2) as clients:
            asked = [
                clients.submit(_is_given_up, cluster, patient, timeout_ms) for patient in ("one-site", "two-sites")
            ]
        if not any(query.result() for query in asked):
            history.mark("skipped", f"no query was heavy enough to have {how}")
            continue
        time.sleep(1)
        windows = [_cores_in_use(cluster, nodes) for _ in range(3)]
        history.add(Aftermath(how, history.now(), {node: min(window[node] for window in windows) for node in nodes}))


def _is_given_up(cluster: Cluster, patient: str, timeout_ms: int) -> bool:
    chain = " THEN ".join([f'"{patient}:X" THEN "{patient}:Y"'] * 50)
    text = f'({chain} ALL WITHIN 100000 SECONDS) THEN FROM 0 SECONDS TO 0 SECONDS "{patient}:X"'
    body = {"query": text, "timeoutMs": timeout_ms}
    return (
        cluster.request(cluster.groups["gateway"][0], "POST", "/v1/queries", body, _PATIENCE_SECONDS + 0.5).status
        != 200
    )


def _cores_in_use(cluster: Cluster, nodes: list[str]) -> dict[str, float]:
    def sample(node: str) -> tuple[float, float]:
        return cluster.status(node).get("cpuMillis", 0) / 1000, time.monotonic()

    before = {node: sample(node) for node in nodes}
    time.sleep(1)
    after = {node: sample(node) for node in nodes}
    return {node: round((after[node][0] - cpu) / (after[node][1] - then), 2) for node, (cpu, then) in before.items()}
