#!/usr/bin/env python3
"""Times what touches a few rows, on a site with a past. See README.md, "A site with a past"."""

import argparse
import datetime
import http.client
import json
import os
import re
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

PATIENTS = 20_000
DAYS_A_MONTH = 30
EVENTS_A_DAY = 1000
RETRACTIONS_A_DAY = 200
REVISED_A_MONTH = 15_000
REGISTRY_ROWS = 700_000
CORRECTED_A_MONTH = 5000
WARD_ROWS = 10_000
FEW = 100
HEADER = "id,revision,deleted,patient,code,time\n"

Event = dict[str, object]


class Site:
    """Site a of a network of two, each with one replica."""

    def __init__(self, halvern: Path, folder: Path) -> None:
        self.halvern = halvern
        self.folder = folder
        self.net = folder / "net"
        folder.mkdir(exist_ok=True)
        shape = ["--sites", "a,b", "--replicas", "1", "--ledgers", "1", "--gateways", "1"]
        self.run("up", *([] if self.net.exists() else shape))
        self.token = (self.net / "admin.token").read_text().strip()
        nodes = re.findall(r"name: ([\w-]+).*http: (\d+)", (self.net / "cluster.yaml").read_text())
        self.ports = {name: int(port) for name, port in nodes}

    def run(self, *words: object) -> None:
        line = [str(self.halvern), *map(str, words), "--dir", str(self.net)]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"{words[0]} failed: {(done.stdout + done.stderr)[-600:]}")

    def load(self, *words: object) -> None:
        self.run("load", "--site", "a", *words)

    def call(self, node: str, path: str, body: object = None) -> bytes:
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=300)
        try:
            sent = None if body is None else json.dumps(body)
            headers = {"Authorization": "Bearer " + self.token}
            connection.request("POST" if sent else "GET", path, sent, headers)
            reply = connection.getresponse()
            content = reply.read()
        finally:
            connection.close()
        if reply.status > 202:
            raise RuntimeError(f"{path} got {reply.status}: {content[:300]!r}")
        return content

    def write(self, events: Iterable[Event], node: str = "a-1", **more: object) -> None:
        self.call(node, "/v1/events", {"events": list(events), **more})

    def file(self, name: str, rows: Iterable[str]) -> Path:
        path = self.folder / f"{name}.csv"
        path.write_text(HEADER + "".join(rows))
        return path

    def data_set(self, name: str, rows: range, patients: int) -> Path:
        """An OMOP folder, whose rows have these keys."""
        path = self.folder / name
        path.mkdir(exist_ok=True)
        (path / "concept.csv").write_text(
            "concept_id,concept_name,domain_id,vocabulary_id,standard_concept,concept_code\n"
            + "".join(f"{1000 + c},c{c},Condition,SNOMED,S,{name}{c}\n" for c in range(50))
        )
        (path / "person.csv").write_text(
            "person_id,gender_concept_id,year_of_birth\n" + "".join(f"{p + 1},8532,1951\n" for p in range(patients))
        )
        (path / "condition_occurrence.csv").write_text(
            "condition_occurrence_id,person_id,condition_concept_id,condition_start_date\n"
            + "".join(f"{n + 1},{n % patients + 1},{1000 + n % 50},{date(n % 3653)}\n" for n in rows)
        )
        return path

    def pid(self) -> int:
        return int((self.net / "run" / "a-1.pid").read_text())

    def core_seconds(self, thread: str = "") -> float:
        """Of the replica, or of those of its threads whose names have this part."""
        process = Path(f"/proc/{self.pid()}")
        ticks = 0
        for task in process.glob("task/*") if thread else [process]:
            try:
                name, fields = (task / "stat").read_text().rsplit(")", 1)
            except OSError:
                continue
            ticks += sum(map(int, fields.split()[11:13])) if thread in name else 0
        return ticks / os.sysconf("SC_CLK_TCK")

    def settle(self) -> None:
        """Waits until the replica's background work has paused."""
        for _ in range(300):
            before = self.core_seconds()
            time.sleep(1)
            if self.core_seconds() - before < 0.1:
                return


def date(day: int) -> str:
    return str(datetime.date(2015, 1, 1) + datetime.timedelta(day))


def rows_of(prefix: str, count: int, day: int = 0) -> list[str]:
    return [f"{prefix}-{n},1,,{(day * count + n) % PATIENTS + 1},A:{n % 50},{date(day)}\n" for n in range(count)]


def event(name: str, revision: int, patient: int) -> Event:
    return {
        "id": name,
        "revision": revision,
        "patient": str(patient % PATIENTS + 1),
        "code": "FEED",
        "time": "2024-01-01",
    }


def retraction(name: str) -> Event:
    return {"id": name, "revision": 2, "deleted": True}


def found(site: Site) -> None:
    site.load("--source", "registry", "--ids", "network", site.data_set("registry", range(REGISTRY_ROWS), PATIENTS))
    lines = site.call("a-1", "/v1/export").decode().splitlines()
    ids = sorted(line.split(",", 1)[0] for line in lines if ",SNOMED:registry" in line)
    (site.folder / "ids").write_text("\n".join(ids))
    site.load("--source", "lab", site.file("lab", rows_of("lab", FEW)))


def live_month(site: Site, month: int, registry_ids: list[str]) -> None:
    days = range(month * DAYS_A_MONTH, (month + 1) * DAYS_A_MONTH)
    files = []
    for day in days:
        retracted = [f"d{day - 1}-{n},2,true,,,\n" for n in range(RETRACTIONS_A_DAY if day else 0)]
        name = "day-" + chr(ord("a") + day % DAYS_A_MONTH // 26) + chr(ord("a") + day % 30 % 26)
        files.append(site.file(name, rows_of(f"d{day}", EVENTS_A_DAY, day) + retracted))
    # A second system sends the month's events again, and so becomes their holder too.
    again = [row for day in days for row in rows_of(f"d{day}", EVENTS_A_DAY, day)]
    site.load(*files, site.file("month", again))
    site.write(event(f"fed{month}-{n}", 2, n) for n in range(REVISED_A_MONTH))
    first = month * CORRECTED_A_MONTH
    site.write(map(retraction, registry_ids[first : first + CORRECTED_A_MONTH]))
    # Each extract has new rows only, so each of the last one's leaves a trace.
    ward = site.data_set("ward", range(month * WARD_ROWS, (month + 1) * WARD_ROWS), FEW)
    site.load("--source", "ward", "--ids", "network", "--replace", "--yes", ward)
    if month % 12 == 6:
        site.load("--source", f"trial{month}", site.file("trial", rows_of(f"t{month}", 50_000)))
        site.run("unload", "--site", "a", "--source", f"trial{month}", "--yes")
    if month % 12 == 11:
        site.run("snapshots", "expire", "--older-than", 0, "--force")


def age(site: Site, months: int) -> None:
    mark = site.folder / "months"
    if not mark.exists():
        found(site)
        mark.write_text("0")
    ids = (site.folder / "ids").read_text().split()
    for month in range(int(mark.read_text()), months):
        live_month(site, month, ids)
        mark.write_text(str(month + 1))


def acts(site: Site) -> dict[str, Callable[[int], object]]:
    """Each takes a number that no earlier one on this site had."""
    ids = (site.folder / "ids").read_text().split()

    def singly(make: Callable[[int], Event]) -> Callable[[int], object]:
        def write(turn: int) -> None:
            for n in range(turn * FEW, (turn + 1) * FEW):
                site.write([make(n)])

        return write

    def correct_across_sites(turn: int) -> None:
        for n in range(turn * FEW, (turn + 1) * FEW):
            correction = {"id": f"c{n}", "sites": ["a", "b"]}
            site.write([event(f"part{n}", 1, n)], "a-1", correction=correction)
            site.write([event(f"part{n}", 1, n)], "b-1", correction=correction)

    def few(turn: int, name: str, count: int = FEW) -> Path:
        return site.file(name, rows_of(f"{name}{turn}", count, turn))

    def restart(_: int) -> None:
        os.kill(site.pid(), signal.SIGKILL)
        time.sleep(0.5)
        site.run("up")
        site.write([event("restart", 1, 0)])

    def delta(turn: int) -> None:
        rows = range(REGISTRY_ROWS + turn * FEW, REGISTRY_ROWS + (turn + 1) * FEW)
        site.load("--source", "registry", "--ids", "network", "--add", site.data_set("registry", rows, FEW))

    return {
        "100 new events, singly": singly(lambda n: event(f"new{n}", 1, n)),
        "100 revisions, singly": singly(lambda n: event(f"new{n}", 2, n)),
        "100 corrections of a data set, singly": singly(lambda n: retraction(ids[-1 - n])),
        "100 cross-site corrections": correct_across_sites,
        "A file of 100 events": lambda turn: site.load(few(turn, "small")),
        "A file of 100,000 events": lambda turn: site.load(few(turn, "large", 100_000)),
        "100 events into a named source": lambda turn: site.load("--source", "lab", few(turn, "lab")),
        "Replacing a source of 100 events": lambda turn: site.load(
            "--source", f"tiny{turn % 3}", "--replace", "--yes", few(turn, "tiny")
        ),
        "Unloading it": lambda turn: site.run("unload", "--site", "a", "--source", f"tiny{turn % 3}", "--yes"),
        "A new data set of 100 rows": lambda turn: site.load(
            "--source", f"set{turn}", "--ids", "network", site.data_set(f"set{turn}", range(FEW), FEW)
        ),
        "A delta of 100 rows to the corrected data set": delta,
        "Erasing a patient": lambda turn: site.run("withdraw", "--erase", PATIENTS - turn),
        "A restart after a kill": restart,
    }


def measure(site: Site, repeats: int, only: str) -> None:
    mark = site.folder / "turns"
    first = int(mark.read_text()) if mark.exists() else 0
    mark.write_text(str(first + repeats))
    print("| Seconds | Wall | The replica's cores | Its log's threads |\n| --- | --- | --- | --- |")
    for name, act in acts(site).items():
        if not re.search(only, name):
            continue
        runs = []
        for turn in range(first, first + repeats):
            site.settle()
            pid, cores, applying = site.pid(), site.core_seconds(), site.core_seconds("(a-1")
            began = time.monotonic()
            act(turn)
            wall = time.monotonic() - began
            if site.pid() != pid:
                cores = applying = 0
            runs.append((wall, site.core_seconds() - cores, site.core_seconds("(a-1") - applying))
        medians = (f"{statistics.median(column):.2f}" for column in zip(*runs, strict=True))
        print(f"| {name} | {' | '.join(medians)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the site, so that a later run goes on")
    parser.add_argument("--years", type=int, default=10, choices=range(1, 11))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern for the names of the acts to time")
    parser.add_argument("--halvern", type=Path, default=Path(__file__).parents[1] / "halvern")
    asked = parser.parse_args()
    site = Site(asked.halvern.resolve(), asked.folder.resolve())
    try:
        age(site, 12 * asked.years)
        measure(site, asked.repeats, asked.only)
    finally:
        site.run("down")


if __name__ == "__main__":
    main()
