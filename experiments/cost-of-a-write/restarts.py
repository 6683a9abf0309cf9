#!/usr/bin/env python3
"""Times a lone replica's restart after kill -9: restarts.py DIR EVENTS [HALVERN...]

DIR holds a running cluster whose site `a` has one replica. EVENTS new events are written first.
Each launcher then restarts the replica in turn, while a client keeps trying to write. Times are
from the start of the replica's process.
"""

import http.client
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

EVENTS_A_REQUEST = 50
folder = Path(sys.argv[1])
port = int(re.search(r"name: a-1,.*http: (\d+)", (folder / "cluster.yaml").read_text())[1])
token = (folder / "admin.token").read_text().strip()


def status(method: str, path: str, body: str | None = None) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def write(count: int = EVENTS_A_REQUEST) -> bool:
    events = [
        {
            "id": uuid.uuid4().hex[:16],
            "patient": f"live-{random.randrange(5000)}",
            "code": f"LIVE:{random.randrange(200)}",
            "time": f"2024-02-{random.randrange(1, 29):02}",
        }
        for _ in range(count)
    ]
    return status("POST", "/v1/events", json.dumps({"events": events})) == 200


def wait_for(test) -> float:
    while not test():
        time.sleep(0.02)
    return time.monotonic()


def pid() -> int:
    return int((folder / "run/a-1.pid").read_text().split()[0])


def stat(process: int) -> list[str]:
    return Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()


def restart(launcher: str) -> None:
    os.kill(pid(), signal.SIGKILL)
    wait_for(lambda: status("GET", "/health") == 0)
    time.sleep(0.7)
    up = subprocess.Popen([launcher, "up", "--dir", folder], stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor() as threads:
        ready = threads.submit(wait_for, lambda: status("GET", "/ready") == 200)
        acknowledged = wait_for(write)
    ticks = os.sysconf("SC_CLK_TCK")
    fields = stat(pid())
    start, cpu = int(fields[19]) / ticks, (int(fields[11]) + int(fields[12])) / ticks
    up.wait()
    print(
        f"{launcher}: ready {ready.result() - start:.2f} s,"
        f" acknowledges {acknowledged - start:.2f} s, {cpu:.1f} core-seconds",
        flush=True,
    )


with ThreadPoolExecutor(16) as writers:
    assert all(writers.map(write, [500] * (int(sys.argv[2]) // 500)))
for each in sys.argv[3:]:
    restart(each)
