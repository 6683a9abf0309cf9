"""CPU a query by role and kind of thread: threads.py CLUSTER_FOLDER QUERIES COMMAND... Linux only."""

import collections
import os
import re
import subprocess
import sys
from pathlib import Path

FOLDER, QUERIES = Path(sys.argv[1]), int(sys.argv[2])


def millis():
    """By role and thread name. Threads that end meanwhile count only in the role's "all"."""
    spent = {}
    for file in FOLDER.glob("run/*.pid"):
        role, process = file.name.split("-")[0], Path("/proc") / file.read_text().split()[0]
        ticks = (process / "stat").read_text().split()[13:15]
        spent[role, "all", process] = sum(map(int, ticks)) * 1000 / os.sysconf("SC_CLK_TCK")
        for task in (process / "task").iterdir():
            try:
                kind = re.split(r"[-#\d ]*[-# ]", (task / "comm").read_text().strip() + " ")[0]
                spent[role, kind[:8], task] = int((task / "schedstat").read_text().split()[0]) / 1e6
            except OSError:
                pass
    return spent


before = millis()
subprocess.run(sys.argv[3:], check=False)
totals = collections.defaultdict(collections.Counter)
for key, after in millis().items():
    totals[key[0]][key[1]] += (after - before.get(key, 0)) / QUERIES
for role, kinds in sorted(totals.items()):
    print(role + ":", ", ".join(f"{kind} {ms:.1f}" for kind, ms in kinds.most_common(10) if ms >= 0.5))
