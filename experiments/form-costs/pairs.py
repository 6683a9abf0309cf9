#!/usr/bin/env python3
"""Times each form of sites and values beside the nearest query without it: pairs.py DIR SECONDS [NAME...]

DIR is a cluster on this machine that `halvern generate` filled. The two are asked in turn, with the same codes.
Each line has, for a count and for the page's request: the form's median ms, and its time and CPU over the other's.
"""

import http.client
import json
import subprocess
import sys
import time
from pathlib import Path
from statistics import median

DRUGS = '("RXNORM:83367" OR "RXNORM:6809" OR "RXNORM:161")'
CR, ALT, DIABETES = '"LOINC:2160-0"', '"LOINC:1742-6"', '"ICD10CM:E11*"'
PULSE, SAME = '"LOINC:8867-4"', "AT THE SAME SITE"
OUTCOME = f"{DRUGS} AND {DIABETES} WITHIN # HOURS AFTER IT"
READMITTED = '"ADT:discharge" AND "ADT:admission" WITHIN # HOURS AFTER IT'
UNTREATED = f"FIRST {DIABETES} AND NOT {DRUGS} WITHIN # HOURS AFTER IT"
REPEATED = f"{CR} > 1.8 AND {CR} WITHIN # HOURS BEFORE IT"
SEQUENCE = f"{DIABETES} THEN WITHIN # HOURS {DRUGS}"
BEFORE = f"WITHIN # HOURS BEFORE IT {SAME}"
PAIRS: dict[str, tuple[str | dict[str, object], str]] = {
    "at": (f'{DIABETES} AT "site-01" THEN WITHIN # HOURS {DRUGS}', SEQUENCE),
    "by-site": ({"bySite": True}, SEQUENCE),
    "subset": ({"sites": ["site-01", "site-02"]}, SEQUENCE),
    "outcome": (f"{OUTCOME} ELSEWHERE", OUTCOME),
    "readmitted": (f"{READMITTED} ELSEWHERE", READMITTED),
    "repeated": (f"{REPEATED} ELSEWHERE", REPEATED),
    "same": (f"{REPEATED} {SAME}", REPEATED),
    "untreated": (f"{UNTREATED} {SAME}", UNTREATED),
    "sites-of": (
        f"{DRUGS} AND AT LEAST 3 SITES OF {DRUGS} WITHIN # DAYS AFTER IT",
        f"{DRUGS} AND AT LEAST 3 {DRUGS} WITHIN # DAYS AFTER IT",
    ),
    "converted": (
        f'{CR} CONVERTING "mg/dL" TO "umol/L" TIMES 88.4 > 176.8 THEN WITHIN # HOURS {DRUGS}',
        f"{CR} > 2 THEN WITHIN # HOURS {DRUGS}",
    ),
    "completion": (f"FIRST COMPLETION OF ({SEQUENCE})", f"FIRST ({DRUGS} AND {DIABETES} WITHIN # HOURS BEFORE IT)"),
    "rise": (
        f"{DRUGS} THEN WITHIN 90 DAYS {ALT} AND ITS VALUE >= 2 TIMES {ALT} {BEFORE}",
        f"{DRUGS} THEN WITHIN 90 DAYS {ALT} > 40 AND {ALT} < 20 {BEFORE}",
    ),
    "kidney": (
        f"FIRST ({CR} AND ANY OF (ITS VALUE >= 1.5 TIMES {CR} {BEFORE}, ITS VALUE >= 0.3 ABOVE {CR} {BEFORE}))",
        f"FIRST ({CR} > 1.1 AND ANY OF ({CR} <= 0.8 {BEFORE}, {CR} <= 0.9 {BEFORE}))",
    ),
    "chronic": (
        f"{PULSE} AND ITS VALUE >= 9 TIMES {PULSE} WITHIN # DAYS BEFORE IT {SAME}",
        f"{PULSE} AND AT LEAST 99999 {PULSE} WITHIN # DAYS BEFORE IT {SAME}",
    ),
}

folder, seconds, names = sys.argv[1], float(sys.argv[2]), sys.argv[3:] or list(PAIRS)
nodes = json.loads(subprocess.check_output(["./halvern", "status", "--json", "--dir", folder]))["nodes"]
gateway = http.client.HTTPConnection(next(n["url"] for n in nodes if n["role"] == "gateway").split("/")[2])
token = Path(folder, "admin.token").read_text().strip()


def cpu() -> int:
    return sum(sum(map(int, Path(f"/proc/{n['pid']}/stat").read_text().split()[13:15])) for n in nodes)


def ask(body: dict[str, object], number: int) -> float:
    start = time.perf_counter()
    text = json.dumps(body).replace("#", str(number))
    gateway.request("POST", "/v1/queries", text, {"Authorization": f"Bearer {token}"})
    if (answer := json.load(gateway.getresponse())).get("status") != "complete":
        sys.exit(str(answer))
    return 1000 * (time.perf_counter() - start)


def compare(name: str, options: dict[str, object], seconds: float) -> str:
    form, nearest = PAIRS[name]
    plain = {"query": nearest, **options}
    bodies = [plain | ({"query": form} if isinstance(form, str) else form), plain]
    times: list[list[float]] = [[], []]
    ticks, end = [0, 0], time.monotonic() + seconds
    while time.monotonic() < end:
        for side, body in enumerate(bodies):
            before = cpu()
            times[side] += [ask(body, 600 + (len(times[side]) + each) % 200) for each in range(4)]
            ticks[side] += cpu() - before
    return f"{median(times[0]):5.1f} {median(times[0]) / median(times[1]):.2f} {ticks[0] / ticks[1]:.2f}"


FORMS: list[dict[str, object]] = [{}, {"attrition": True, "breakdown": True}]
for is_warm in (False, True):
    for name in names:
        figures = [compare(name, options, seconds) for options in FORMS]
        if is_warm:
            print(f"{name:10}", " |".join(figures), flush=True)
