"""CPU and wake-ups by role and kind of thread: wakeups.py SECONDS PID-FILE..."""

import collections
import contextlib
import re
import sys
import time
from pathlib import Path


def so_far(pid_files: list[str]) -> dict[tuple[str, str, str], tuple[int, int]]:
    """Nanoseconds on a core, and times put on one."""
    spent = {}
    for file in map(Path, pid_files):
        for task in Path(f"/proc/{file.read_text().split()[0]}/task").iterdir():
            with contextlib.suppress(OSError):
                nanos, _, runs = map(int, (task / "schedstat").read_text().split())
                kind = re.sub(r"(?<![C\d])\d+", "", (task / "comm").read_text().strip())
                spent[file.stem.split("-")[0], kind, task.name] = nanos, runs
    return spent


seconds = float(sys.argv[1])
before = so_far(sys.argv[2:])
time.sleep(seconds)
millis: dict[tuple[str, str], float] = collections.defaultdict(float)
wakeups: dict[tuple[str, str], float] = collections.defaultdict(float)
for thread, (nanos, runs) in so_far(sys.argv[2:]).items():
    nanos_before, runs_before = before.get(thread, (0, 0))
    for row in thread[:2], (thread[0], "all"):
        millis[row] += (nanos - nanos_before) / 1e6 / seconds
        wakeups[row] += (runs - runs_before) / seconds
print("ms/s  wake-ups/s")
for row in sorted(millis, key=lambda row: (row[0], -millis[row])):
    if millis[row] >= 4:
        print(f"{millis[row]:5.0f} {wakeups[row]:7.0f} ", *row)
