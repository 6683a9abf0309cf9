"""One machine's part in filling the network with generated patients."""

import math
import os
from concurrent.futures import ThreadPoolExecutor

from machine import KIT, NETWORK, Machine, hosts_of

IS_OMOP = "concepts" in NETWORK
LOADS_AT_ONCE = 120
MOST_LOADS_AT_A_SITE = 14
# What a gateway's machine has memory for.
GENERATORS_AT_ONCE = 12
OMOP_GENERATORS_BY_ROLE = {"gateway": 6, "site": 3}


def fill(machine: Machine) -> None:
    os.environ["HALVERN_OPTS"] = "-Xmx8g" if machine.is_client else "-Xmx1g"
    send = send_omop if IS_OMOP else send_thin if NETWORK["thin"] > 1 else send_flat
    print(*send(machine), "loaded", sep="\n")


def generate(machine: Machine, site: str, patients: range, loads: int) -> str:
    words: list[object] = ["--site", site, "--from-patient", patients.start, "--patients", patients.stop]
    words += ["--threads", loads, "--loads-per-site", loads]
    if IS_OMOP:
        words += ["--library", KIT / "network/library", "--vocabulary-size", NETWORK["concepts"]]
    return f"{site}: " + machine.run("generate", "net", *words).strip()


def send_flat(machine: Machine) -> list[str]:
    """The gateways' machines make the events, as the sites' have no memory to spare.

    A site gets loads in proportion to its size, so that all end at about the same time.
    """
    senders = hosts_of(role="gateway")
    if machine.name not in senders:
        return []

    def send(site: str) -> str:
        loads = min(MOST_LOADS_AT_A_SITE, math.ceil(LOADS_AT_ONCE * NETWORK["shares"][site]))
        return generate(machine, site, range(NETWORK["patients"]), loads)

    with ThreadPoolExecutor(GENERATORS_AT_ONCE) as pool:
        return list(pool.map(send, list(NETWORK["shares"])[senders.index(machine.name) :: len(senders)]))


def send_thin(machine: Machine) -> list[str]:
    """One generator for each machine of sites, since each must draw every patient to find its own."""
    os.environ["HALVERN_OPTS"] = "-Xmx4g"
    words = ["--patients", NETWORK["patients"], "--thin", NETWORK["thin"]]
    if machine.is_client:
        # The last patient tells `bench` what the data is.
        return [machine.run("generate", "net", *words, "--from-patient", NETWORK["patients"] - 1)]
    if machine.name in hosts_of(role="site"):
        return [machine.run("generate", "net", *words, "--host", machine.name, "--loads-per-site", 1)]
    return []


def pieces_of(generator: int, generators: int) -> list[tuple[str, range]]:
    """Lays the sites' rows end to end, and cuts them into equal stretches. Leaves out the client's patient."""
    pieces = []
    before = 0.0
    for site, share in NETWORK["shares"].items():
        # The last stretch has no end, whatever the shares add up to.
        cuts = (generator / generators, (generator + 1) / generators if generator + 1 < generators else 2)
        first, end = (round(NETWORK["patients"] * min(1, max(0, (cut - before) / share))) for cut in cuts)
        if patients := range(max(first, 0 if before else 1), end):
            pieces.append((site, patients))
        before += share
    return pieces


def send_omop(machine: Machine) -> list[str]:
    """Importing rows costs more than storing them, so the sites' machines make them too."""
    if machine.is_client:
        # The first patient brings the vocabulary, and the last tells `bench` how many there are.
        site, count = next(iter(NETWORK["shares"])), NETWORK["patients"]
        return [generate(machine, site, patients, 1) for patients in (range(1), range(count - 1, count))]
    hosts = [
        host for role, each in OMOP_GENERATORS_BY_ROLE.items() for host in [*dict.fromkeys(hosts_of(role=role))] * each
    ]

    def send(generator: int) -> str:
        return "\n".join(generate(machine, site, patients, 1) for site, patients in pieces_of(generator, len(hosts)))

    with ThreadPoolExecutor(GENERATORS_AT_ONCE) as pool:
        return list(pool.map(send, [number for number, host in enumerate(hosts) if host == machine.name]))
