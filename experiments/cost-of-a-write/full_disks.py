"""Fills the disks of a site's leader and of the ledger's at once, and times the gap in writes.

    unshare --mount python3 full_disks.py HALVERN FOLDER TIMES

It needs root: each node's data is on a small tmpfs of its own, in that private mount namespace.
"""

import contextlib
import http.client
import itertools
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

halvern, folder, times = sys.argv[1], Path(sys.argv[2]).resolve(), int(sys.argv[3])
numbers = itertools.count()
acknowledged: list[float] = []


def run(*words: str) -> str:
    return subprocess.run([halvern, *words, "--dir", folder], capture_output=True, text=True).stdout


def nodes() -> list[dict]:
    return json.loads(run("status", "--json", "--wait", "60"))["nodes"]


def write_for_ever(url: str) -> None:
    token = {"Authorization": "Bearer " + (folder / "admin.token").read_text().strip()}
    while True:
        event = {"id": f"e{next(numbers)}", "patient": "p", "code": "X", "time": "2020-01-01"}
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as call:
            call.request("POST", "/v1/events", json.dumps({"events": [event]}), token)
            if call.getresponse().status == 200:
                acknowledged.append(time.time())
        time.sleep(0.1)


def fill(ballast: Path) -> None:
    with ballast.open("wb") as file:
        free = os.statvfs(ballast)
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, free.f_bavail * free.f_frsize)


for group, number in itertools.product(("a", "ledger"), (1, 2, 3)):
    data = folder / "data" / f"{group}-{number}"
    data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "data", data], check=True)
try:
    run("up", "--sites", "a", "--gateways", "1")
    for node in nodes():
        if node["role"] == "site":
            threading.Thread(target=write_for_ever, args=(node["url"],), daemon=True).start()
    for _ in range(times):
        time.sleep(3)
        ballasts = [folder / "data" / node["name"] / "ballast" for node in nodes() if node.get("leader")]
        start = time.time()
        for ballast in ballasts:
            fill(ballast)
        time.sleep(8)
        moments = [start, *(moment for moment in acknowledged if moment > start), time.time()]
        gap = max(after - before for before, after in itertools.pairwise(moments))
        clock = time.strftime("%T", time.gmtime(start)) + f"{start % 1:.2f}"[1:]
        print(clock, *(ballast.parent.name for ballast in ballasts), f"{gap:.2f} s", flush=True)
        for ballast in ballasts:
            ballast.unlink()
finally:
    run("down")
