"""Times loads by several builds in turn: loads.py SCRATCH_FOLDER RUNS LAUNCHER[,LAUNCHER...] INPUT...

Each load goes to a new site of one replica, and is timed until the command ends. The first run of each
also prints the count and a digest of the exported events, as far as release 0.1 stores them too.
Needs the duckdb package.
"""

import os
import resource
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

import duckdb

FOLDER, RUNS, LAUNCHERS, INPUTS = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(","), sys.argv[4:]
# Release 0.1 has no span of a stay, and writes every time in UTC.
DIGEST = """SET TimeZone = 'UTC'; SELECT count(*), sum(hash(patient, code, time::TIMESTAMPTZ, value, unit))
    FROM read_csv('{}', all_varchar = true) WHERE code <> 'ADT:stay'"""


def run(launcher, *words):
    subprocess.run([launcher, *words, "--dir", FOLDER], check=True, stdout=subprocess.DEVNULL)


def cpu_seconds():
    """Of the commands that have ended, and of the site."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    pid = (FOLDER / "run/a-1.pid").read_text().split()[0]
    stat = Path(f"/proc/{pid}/stat").read_text().split()
    return children.ru_utime + children.ru_stime, (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK")


def digest(launcher):
    file = FOLDER / "export.csv"
    with file.open("w") as out:
        subprocess.run([launcher, "export", "--site", "a", "--dir", FOLDER], check=True, stdout=out)
    return duckdb.sql(DIGEST.format(file)).fetchone()


def load(launcher, source, checked):
    run(launcher, "up", "--sites", "a", "--replicas", "1")
    try:
        before, start = cpu_seconds(), time.perf_counter()
        run(launcher, "load", "--site", "a", source)
        seconds = time.perf_counter() - start
        own, site = (now - then for now, then in zip(cpu_seconds(), before, strict=True))
        events = digest(launcher) if checked else []
        print(f"{Path(source).name} {launcher}: {seconds:.1f} s ({own:.0f} + {site:.0f})", *events, flush=True)
        return seconds
    finally:
        run(launcher, "down")
        shutil.rmtree(FOLDER)


for source in INPUTS:
    check = not os.environ.get("UNCHECKED")
    times = [[load(launcher, source, check and turn == 0) for launcher in LAUNCHERS] for turn in range(RUNS)]
    cells = (f"{statistics.median(own):.1f} ({min(own):.1f}-{max(own):.1f})" for own in zip(*times, strict=True))
    print(f"| {Path(source).name} |", " | ".join(cells), "|", flush=True)
