"""What everyday queries wait for beside a load: beside_a_load.py LAUNCHER FOLDER FIRST-PORT

Four sites with 100 million events keep to NODE_CORES, and the commands to CLIENT_CORES. The first run fills FOLDER, and
each run then works on a copy. The load has MILLIONS of rows. For each phase it prints the queries' times, the
mean parts of the slowest fiftieth, the nodes' pauses, and how long a small sync took on the same disk.
"""

import csv
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

launcher, folder, first_port = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
NODE_CORES, CLIENT_CORES = os.environ.get("NODE_CORES", "0-7"), os.environ.get("CLIENT_CORES", "8-15")
MILLIONS, SPAN = int(os.environ.get("MILLIONS", "100")), int(os.environ.get("SPAN", "40"))
SECONDS_A_MILLION = float(os.environ.get("SECONDS_A_MILLION", "2"))
PATIENTS_A_MILLION, PARTS, START_SECONDS, COLD_CLIENT_SECONDS = 2000, 10, 3, 4
PAUSE = re.compile(r"\[(\d+)ms\].*Safepoint \"(\w+)\".*?Total: (\d+) ns")
filled, cluster, rows = folder / "filled", folder / "cluster", folder / "load.csv"
syncs: list[tuple[float, float]] = []
csv.field_size_limit(sys.maxsize)


def start(cores: str, *words: object) -> subprocess.Popen[bytes]:
    where = [] if "--out" in words else ["--dir", cluster]
    command = ["taskset", "-c", cores, launcher, *words, *where]
    logging = f"-Xlog:safepoint:file={cluster}/%p.pauses:timemillis {os.environ.get('HALVERN_NODE_OPTS', '')}"
    with (folder / "output").open("a") as output:
        return subprocess.Popen(
            list(map(str, command)), stdout=output, stderr=output, env=os.environ | {"HALVERN_NODE_OPTS": logging}
        )


def finish(*commands: subprocess.Popen[bytes]) -> None:
    codes = [command.wait() for command in commands]
    if any(codes):
        sys.exit((folder / "output").read_text()[-1500:])


def fill() -> None:
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    layout = "--sites", "a,b,c,d", "--replicas", 1, "--ledgers", 1, "--gateways", 1, "--first-port", first_port
    finish(start(cores, "up", *layout))
    parts = [folder / str(part) for part in range(PARTS)]
    each = "--sites", "a", "--patients", MILLIONS * PATIENTS_A_MILLION // PARTS
    finish(
        start(cores, "generate", "--patients", 100 * PATIENTS_A_MILLION),
        *(start(cores, "generate", "--out", part, "--seed", 2 + int(part.name), *each) for part in parts),
    )
    finish(start(cores, "down"))
    cluster.rename(filled)
    # No query names the file's codes, so the answers can still be checked.
    with rows.open("w") as file:
        rename = 'FNR > 1 { $5 = "X" $5 } NR == 1 || FNR > 1'
        subprocess.run(
            ["awk", "-F,", "-v", "OFS=,", rename, *(part / "a.csv" for part in parts)], stdout=file, check=True
        )
    for part in parts:
        shutil.rmtree(part)


def keep_syncing() -> None:
    with (folder / "probe").open("wb", buffering=0) as probe:
        while True:
            began = time.time()
            os.pwrite(probe.fileno(), b"x", 0)
            os.fdatasync(probe.fileno())
            syncs.append((began, 1000 * (time.time() - began)))
            time.sleep(0.05)


def queries(name: str, seconds: float, hourly: int = 60_000) -> subprocess.Popen[bytes]:
    traffic = "--shapes", "everyday", "--queries-per-hour", hourly, "--writes-per-second", 0, "--query-seed", len(name)
    checks = "--checks-per-shape", 1, "--check-answers", 3, "--check-patients", 500, "--check-chronic", 1
    timing = "--seconds", int(seconds), "--warm-up", 1, "--already-warm", "--csv", folder / f"{name}.csv"
    return start(CLIENT_CORES, "bench", *traffic, *checks, *timing)


def quantiles(values: list[float], *places: float) -> str:
    return " ".join(f"{sorted(values)[round(at * (len(values) - 1))]:.0f}" for at in places)


def report(name: str, began: float, first: float, last: float) -> None:
    """Of the queries that were due between these seconds of the timed run."""
    with (folder / "timed.csv").open(newline="") as file:
        asked = [row for row in csv.DictReader(file) if first <= float(row["dueMillis"]) / 1000 < last]
    began, seconds = began + first, last - first
    if len(asked) < 100:
        return
    times = [float("inf" if row["status"] == "refused" else row["millis"]) for row in asked]
    print(f"{name}: {len(asked)} in {seconds:.0f} s, p50 p90 p99 most {quantiles(times, 0.5, 0.9, 0.99, 1)}")
    slowest = sorted(asked, key=lambda row: float(row["millis"]))[-len(asked) // 50 :]
    parts = []
    for row in slowest:
        if stats := json.loads(row["figures"] or "{}").get("stats"):
            before = stats["queuedMillis"] + stats["snapshotMillis"]
            outside = float(row["millis"]) - stats["millis"]
            parts.append((outside, stats["queuedMillis"], stats["snapshotMillis"], stats["millis"] - before))
    print("  client, queue, snapshot, rounds:", *(f"{statistics.mean(part):.0f}" for part in zip(*parts, strict=True)))
    print("  at s:", *sorted(round(float(row["dueMillis"]) / 1000) for row in slowest))
    print(
        "  sync p50 p99 most", quantiles([ms for at, ms in syncs if 0 < at - began < seconds], 0.5, 0.99, 1), end="; "
    )
    for node in "a-1", "gateway-1", "ledger-1":
        log = cluster / f"{(cluster / f'run/{node}.pid').read_text().split()[0]}.pauses"
        pauses = [int(ns) / 1e6 for at, _, ns in PAUSE.findall(log.read_text()) if 0 < int(at) / 1000 - began < seconds]
        print(f"{node} paused {len(pauses)}x {sum(pauses):.0f} ms, most {max(pauses, default=0):.0f}", end="; ")
    print(flush=True)


folder.mkdir(parents=True, exist_ok=True)
try:
    if not filled.exists():
        fill()
    if SPAN:
        shutil.rmtree(cluster, ignore_errors=True)
        shutil.copytree(filled, cluster)
        os.sync()
        finish(start(NODE_CORES, "up"))
        threading.Thread(target=keep_syncing, daemon=True).start()
        finish(queries("warm-up", SPAN, 150_000))
        seconds = SPAN + MILLIONS * SECONDS_A_MILLION
        began = time.time() + START_SECONDS
        asking = queries("timed", seconds)
        time.sleep(START_SECONDS + SPAN)
        finish(start(CLIENT_CORES, "load", "--site", "a", rows))
        loaded = time.time() - began
        finish(asking)
        report("before", began, COLD_CLIENT_SECONDS, SPAN)
        report("beside", began, SPAN, min(loaded, seconds))
        report("after", began, loaded, seconds)
        print(f"The load took {loaded - SPAN:.0f} s")
finally:
    if cluster.exists():
        finish(start(CLIENT_CORES, "down"))
        shutil.rmtree(cluster / "data")
