"""Where queries' time went, by class and shape: phases.py FILE, from `bench --with explain --csv FILE`."""

import collections
import csv
import json
import statistics
import sys

ROUNDS = range(4)
HEADINGS = ["total", "client", "queue", "snapshot", *(f"round {n + 1}" for n in ROUNDS), "rest", "shares"]


def phases(row: dict[str, str]) -> list[float]:
    """Rounds of different shares overlap, so the rest can be negative."""
    figures = json.loads(row["figures"])
    stats, rounds = figures["stats"], figures["explain"]["rounds"]
    total = float(row["millis"])
    known = [total - stats["millis"], stats["queuedMillis"], stats["snapshotMillis"]]
    known += [rounds[n]["millis"] if n < len(rounds) else 0 for n in ROUNDS]
    return [total, *known, total - sum(known), stats["shares"]]


csv.field_size_limit(sys.maxsize)
groups = collections.defaultdict(list)
with open(sys.argv[1], newline="") as file:
    for query in csv.DictReader(file):
        if query["status"] != "refused" and query["form"] != "export":
            for name in (query["class"], f"{query['class']} {query['shape']}"):
                groups[name].append(phases(query))
print(f"{'mean ms':36}{'asked':>6}", *(f"{heading:>8}" for heading in HEADINGS))
for name, rows in sorted(groups.items()):
    print(f"{name:36}{len(rows):6}", *(f"{statistics.mean(column):8.0f}" for column in zip(*rows, strict=True)))
