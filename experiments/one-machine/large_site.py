"""Grows one site, and times what may grow with it: large_site.py LAUNCHER FOLDER FIRST-PORT REPLICAS MILLIONS...

At each size it loads files of 10 million rows, with a warm and a cold page cache. Then it times a start, a backup,
queries and, with three replicas, the catch-up of an emptied one. STEPS=load leaves those out. The folder stays.
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

PATIENTS_A_MILLION = 2000
PATIENTS_A_FILE = 10 * PATIENTS_A_MILLION
launcher, folder, first_port, replicas = sys.argv[1], Path(sys.argv[2]), sys.argv[3], int(sys.argv[4])
cluster = folder / "cluster"
patients = 0


def run(command: str, *words: object) -> str:
    where = [] if "--out" in words else ["--dir", str(cluster)]
    done = subprocess.run([launcher, command, *where, *map(str, words)], capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{command}: {done.stdout[-500:]}{done.stderr[-500:]}")
    return done.stdout


def process_files(name: str) -> list[str]:
    files = [Path("/proc", pid, name) for file in cluster.glob("run/a-*.pid") for pid in file.read_text().split()[:1]]
    return [file.read_text() for file in files if file.exists()]


def spent() -> tuple[float, float, int]:
    """The clock, and the replicas' CPU seconds and MB read from the disk."""
    ticks = sum(int(field) for stat in process_files("stat") for field in stat.split()[13:15])
    read = sum(map(int, re.findall(r"^read_bytes: (\d+)", "".join(process_files("io")), re.MULTILINE)))
    return time.monotonic(), ticks / os.sysconf("SC_CLK_TCK"), read // 10**6


@contextlib.contextmanager
def timed(name: str) -> Iterator[None]:
    before = spent()
    yield
    seconds, cpu, read = (now - then for now, then in zip(spent(), before, strict=True))
    print(f"{name} {seconds:.1f} s ({cpu:.0f} CPU, {read} MB)", end="; ", flush=True)


def generate(until: int, *words: object) -> None:
    global patients
    run("generate", "--from-patient", patients, "--patients", until, *words)
    patients = until


def forget_cached_pages() -> None:
    for file in cluster.glob("data/**/*.segment"):
        with contextlib.suppress(FileNotFoundError), file.open("rb") as segment:
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_loads() -> None:
    for cache in "warm", "cold":
        generate(patients + PATIENTS_A_FILE, "--out", folder / "file", "--sites", "a")
        if cache == "cold":
            forget_cached_pages()
        with timed(f"{cache} load"):
            run("load", "--site", "a", folder / "file/a.csv")
        shutil.rmtree(folder / "file")


def read_backup() -> None:
    port = re.findall(r"name: a-1,.*http: (\d+)", (cluster / "cluster.yaml").read_text())[0]
    token = (cluster / "admin.token").read_text().strip()
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v1/backup", None, {"Authorization": f"Bearer {token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as backup:
        while backup.read(1 << 20):
            pass


def time_upkeep() -> None:
    run("down")
    while process_files("stat"):  # A large process takes a moment to go.
        time.sleep(0.1)
    with timed("start"):
        run("up", "--timeout", 900)
    with timed("backup"):
        read_backup()
    checks = "--checks-per-shape", 1, "--check-patients", 1000, "--check-chronic", 1
    report = run("bench", "--mode", "serial", "--shapes", "everyday", "--forms", "count", "--queries", 100, *checks)
    print(*re.findall(r"\b(?:count_\w+|wrong)=\S+", report), end="; ")
    resident = re.findall(r"VmRSS:\s+(\d+)", process_files("status")[0])[0]
    print(f"{int(resident) // 1000} MB resident", end="; ")
    if replicas > 2:
        run("down", "--node", "a-3")
        shutil.rmtree(cluster / "data/a-3")
        time.sleep(3)
        with timed("catch-up"):
            run("up", "--timeout", 900)


try:
    run("up", "--sites", "a", "--replicas", replicas, "--ledgers", 1, "--gateways", 1, "--first-port", first_port)
    for millions in map(int, sys.argv[5:]):
        print(f"{millions} million:", end=" ")
        if millions * PATIENTS_A_MILLION > patients:
            with timed("generate"):
                generate(millions * PATIENTS_A_MILLION, "--loads-per-site", 8)
        time_loads()
        if millions and os.environ.get("STEPS") != "load":
            time_upkeep()
        print()
finally:
    run("down")
