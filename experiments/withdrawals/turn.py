"""Times `withdraw`, and queries with and without withdrawn patients: turn.py LAUNCHER PATIENTS WITHDRAWN [FIRST_PORT].

The list is hidden and undone in turn on one cluster. A list of strangers costs the same and spares no work, so that is
timed too. Every count is checked against the first members, less the withdrawn.
"""

import http.client
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlsplit

LAUNCHER, PATIENTS, WITHDRAWN = sys.argv[1], sys.argv[2], int(sys.argv[3])
SEQUENCE = '"ADT:discharge" THEN WITHIN 30 DAYS "ADT:admission"'
QUERIES = {
    "code": {"query": '"RXNORM:274783"'},
    "everyone": {"query": '"*"'},
    "sequence": {"query": SEQUENCE},
    "page": {"query": SEQUENCE, "attrition": True, "breakdown": True},
    "coverage": {"query": '"RXNORM:274783"', "coverage": True},
}
seconds = defaultdict(list)


def command(name, *words):
    start = time.monotonic()
    done = subprocess.run([LAUNCHER, *words, "--dir", folder / "cluster"], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(done.stdout + done.stderr)
    seconds[name].append(time.monotonic() - start)
    return done.stdout


def ask(name, request):
    start = time.monotonic()
    gateway.request("POST", "/v1/queries", json.dumps({**request, "timeoutMs": 60_000}), headers)
    body = gateway.getresponse().read()
    seconds[name].append(time.monotonic() - start)
    return json.loads(body)


def time_queries(state, hidden, repeats=25):
    gateway.close()
    ask(f"first query, {state}", QUERIES["code"])
    for name, request in QUERIES.items():
        due = len(members[name] - hidden)
        for _ in range(repeats):
            if (answer := ask(state and f"{name}, {state}", request)).get("count") != due:
                raise RuntimeError(f"{name}, {state}: {answer}, where {due} was due")


def listed(patients):
    (folder / "list").write_text("\n".join(patients))
    return "-f", folder / "list"


with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch)
    try:
        command("", "up", "--sites", "6", "--replicas", "1", *[f"--first-port={port}" for port in sys.argv[4:]])
        print(command("", "generate", "--patients", PATIENTS, "--threads", str(len(os.sched_getaffinity(0))))[-200:])
        nodes = json.loads(command("", "status", "--json"))["nodes"]
        gateway = http.client.HTTPConnection(next(urlsplit(n["url"]).netloc for n in nodes if n["role"] == "gateway"))
        headers = {"Authorization": "Bearer " + (folder / "cluster/admin.token").read_text().strip()}
        members = {name: set(ask("", {**request, "members": True})["members"]) for name, request in QUERIES.items()}
        known = set(random.Random(1).sample(sorted(members["everyone"]), WITHDRAWN))
        time_queries("", set(), repeats=100)
        for _ in range(3):
            for state, patients in [("patients", known), ("strangers", {f"x{name}" for name in known})]:
                time_queries("nobody", set())
                command("command: hide all", "withdraw", *listed(patients))
                time_queries(state, patients)
                command("command: undo all", "withdraw", "--undo", *listed(patients))
            command("command: hide one", "withdraw", min(known))
            command("command: undo one", "withdraw", "--undo", min(known))
        command("command: erase one", "withdraw", "--erase", min(known))
        command("command: erase all", "withdraw", "--erase", *listed(known))
        time_queries("erased", known)
    finally:
        command("", "down")
for name, times in sorted(seconds.items()):
    if name and not name.endswith(" "):
        print(f"{name}: {1000 * statistics.median(times):.1f} ms")
