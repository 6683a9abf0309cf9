"""How long nodes stood still: pauses.py FILE..., from the logs of a step run with --pauses."""

import collections
import re
import sys
from pathlib import Path

PAUSE = re.compile(r'Safepoint "(\w+)".*?Reaching safepoint: (\d+) ns.*?Total: (\d+) ns')
QUANTILES = (0.5, 0.9, 0.99, 1)


def spread(nanos: list[int]) -> str:
    ordered = sorted(nanos)
    return "".join(f"{ordered[round(at * (len(ordered) - 1))] / 1e6:8.1f}" for at in QUANTILES)


pauses = collections.defaultdict(list)
for file in map(Path, sys.argv[1:]):
    role = re.findall("gateway|ledger|site", file.name)[-1]
    for cause, reaching, total in PAUSE.findall(file.read_text()):
        pauses[role, cause].append((int(reaching), int(total)))
print(f"{'ms: p50, p90, p99, most':36}{'count':>6}{'until all threads have stopped':>32}{'the whole pause':>32}")
for (role, cause), times in sorted(pauses.items()):
    print(f"{role:8}{cause:28}{len(times):6}", *(spread(list(column)) for column in zip(*times, strict=True)), sep="")
