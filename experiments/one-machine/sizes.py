"""Times every command and endpoint at one size: sizes.py EMPTY_FOLDER small|large VOCABULARY_FOLDER.

$HALVERN names the launcher. The cluster has five sites of one replica. Each line printed is a row of a table.
"""

import hashlib
import itertools
import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import time
from urllib.error import HTTPError

from measure import COHORTS, FOLDER, call, node_cpu_seconds, settle

SIZES = {
    # Large is ten times what one site loads, one request holds, or the design's network has.
    "small": {"patients": 200, "file_patients": 20, "events": 1, "codes": 1, "tokens": 1, "audit": 1, "sites": 3},
    "large": {
        "patients": 200_000,
        "file_patients": 20_000,
        "events": 10_000,
        "codes": 1000,
        "tokens": 500,
        "audit": 10_000,
        "sites": 600,
    },
}
SIZE = SIZES[sys.argv[2]]
VOCABULARY = sys.argv[3]
FILES = FOLDER.with_name(FOLDER.name + "-files")
GATEWAY, LEDGER, SITE = "gateway-1", "ledger-1", "site-01-1"
STATIN = COHORTS["statin"] % 90
EVERYONE = '"*"'
LONG = " OR ".join(f'"RXNORM:{83367 + n}"' for n in range(SIZE["codes"]))
serial = itertools.count()


def cpu_seconds():
    """Of the commands that have ended, and of the nodes that run."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return children.ru_utime + children.ru_stime, node_cpu_seconds()


def command(words, *more, label=None, folder=FOLDER):
    line = [os.environ["HALVERN"], *words.split(), *(["--dir", folder] if folder else []), *more]
    before, start = cpu_seconds(), time.perf_counter()
    done = subprocess.run(map(str, line), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    seconds = time.perf_counter() - start
    own, nodes = (now - then for now, then in zip(cpu_seconds(), before, strict=True))
    failure = f" EXIT {done.returncode}: {done.stderr[-300:]}" if done.returncode else ""
    if label != "" or failure:
        print(f"| `{label or words}` | {seconds:.1f} ({own:.1f} + {max(0, nodes):.1f}) |{failure}", flush=True)


def endpoint(node, request, body=lambda: None, label="", runs=7):
    """The median, after one untimed request. A {} in the path stands for a new number each time."""
    method, path = request.split()
    try:
        times = [call(node, path.format(next(serial)), body(), method)[0] for _ in range(runs + 1)][1:]
        print(f"| `{request}` {label} | {statistics.median(times):.0f} |", flush=True)
    except HTTPError as failure:
        print(f"| `{request}` {label} | FAILED: {failure.code} {failure.read()} |", flush=True)


def new_token():
    digest = hashlib.sha256(os.urandom(16)).hexdigest()
    return {"hash": digest, "roles": ["counts"], "expires": f"{time.gmtime().tm_year + 1}-01-01T00:00:00Z"}


def new_events():
    event = {"code": "TIMING:1", "time": "2024-01-01"}
    return {"events": [{"id": f"t{next(serial)}", "patient": f"t{n % 100}", **event} for n in range(SIZE["events"])]}


def fill():
    command("up", "--sites", 5, "--replicas", 1, label="")
    command("generate", "--patients", SIZE["patients"], "--threads", 4)
    command("bench", "--mode", "serial", "--queries", 50, "--warm-up", 0, "--checks-per-shape", 0)
    first = SIZE["patients"]
    command(
        "generate",
        "--out",
        FILES,
        "--sites",
        "a",
        "--from-patient",
        first,
        "--patients",
        first + SIZE["file_patients"],
        label="generate --out",
        folder=None,
    )
    command("load", "--site", "site-05", FILES / "a.csv")
    command("load", "--site", "site-05", FILES / "a.csv", label="load, again")
    (FILES / "a.csv").unlink()
    command("vocabulary", VOCABULARY)
    for number in range(SIZE["tokens"]):
        call(LEDGER, f"/v1/admin/tokens/many-{number}", new_token(), "PUT")
    for _ in range(SIZE["audit"]):
        call(GATEWAY, "/v1/queries", {"query": '"NOTHING"'})
    settle()


def endpoints():
    for path in ("/health", "/ready", "/v1/status", "/v1/token", "/v1/sites", "/metrics", "/openapi.yaml", "/"):
        endpoint(GATEWAY, "GET " + path)
    endpoint(GATEWAY, "POST /v1/readings", lambda: {"query": LONG}, "many codes")
    endpoint(GATEWAY, "POST /v1/queries", lambda: {"query": LONG}, "many codes")
    endpoint(GATEWAY, "POST /v1/queries", lambda: {"query": STATIN}, "three events")
    endpoint(GATEWAY, "POST /v1/queries", lambda: {"query": 'UNDER "LOINC:1100-0" OR "RXNORM:83367"'}, "UNDER")
    endpoint(GATEWAY, "POST /v1/queries", lambda: {"query": EVERYONE}, "everyone")
    endpoint(GATEWAY, "POST /v1/queries", lambda: {"query": EVERYONE, "index": True}, "everyone, with index")
    endpoint(GATEWAY, "POST /v1/cohorts", lambda: {"query": EVERYONE}, "everyone")
    endpoint(GATEWAY, "GET /v1/codes?search=LOINC:17")
    endpoint(GATEWAY, "GET /v1/codes?search=celecoxib+oral+lung+bone")
    endpoint(GATEWAY, "GET /v1/vocabularies/1", runs=1)
    endpoint(SITE, "POST /v1/events", new_events)
    endpoint(SITE, "DELETE /v1/corrections/{}")
    endpoint(SITE, "GET /v1/export", runs=1)
    endpoint(SITE, "GET /v1/backup", runs=1)
    for path in ("/v1/audit", "/v1/audit?who=nobody", "/v1/audit/1", "/v1/admin/ledger", "/v1/admin/tokens"):
        endpoint(LEDGER, "GET " + path)
    endpoint(LEDGER, "PUT /v1/admin/tokens/new-{}", new_token)
    endpoint(LEDGER, "DELETE /v1/admin/tokens/many-0")
    endpoint(LEDGER, "PUT /v1/admin/pins/" + newest_snapshot(), lambda: {"note": "timing"})
    endpoint(LEDGER, "POST /v1/admin/expire", lambda: {"olderThanSeconds": 7 * 86400})


def newest_snapshot():
    return json.loads(call(LEDGER, "/v1/admin/ledger")[1])["newestSnapshot"]


def reading_commands():
    for words in ("status", "snapshots show", "token list", "audit"):
        command(words)
    snapshot = newest_snapshot()
    command("snapshots pin", snapshot)
    command("snapshots release", snapshot)
    command("snapshots expire")
    command("token create", "ada", "--role", "counts")
    command("token revoke", "ada")
    command("codes", "celecoxib", "oral", "lung", "bone")
    command("query", STATIN)
    command("query --index", EVERYONE)
    command("cohort", "--out", FILES / "cohort.csv", EVERYONE)
    command("export", "--site", "site-01")
    command("verify", STATIN)


def operating_commands():
    command("backup", "--site", "site-01", FILES / "backup.zip")
    call(SITE, "/v1/events", new_events())
    call(GATEWAY, "/v1/queries", {"query": STATIN})
    command("down", "--node", SITE, label="")
    shutil.rmtree(FOLDER / "data" / SITE)
    command("restore", "--site", "site-01", FILES / "backup.zip")
    command("up", "--node", SITE, label="")
    command("accept-loss", "--site", "site-01")
    command("add-site", "--site", "late")
    command("retire-site", "--site", "late", "--yes", "--drain", 0)
    command("down")
    command("up")
    command("restart", "--node", "ledger-1,gateway-1")
    hosts = ",".join(f"h{number}.example" for number in range(3 * SIZE["sites"]))
    command("layout", "--sites", SIZE["sites"], "--hosts", hosts, folder=FILES / "network")
    command("bundle", "--out", FILES / "bundles", folder=FILES / "network")


try:
    for step in (fill, endpoints, reading_commands, operating_commands):
        step()
finally:
    command("down", label="")
    shutil.rmtree(FILES)
