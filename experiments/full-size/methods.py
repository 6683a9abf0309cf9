"""Where one node's time went: methods.py FILE [THREAD PREFIX], from a step run with --profile."""

import collections
import re
import subprocess
import sys

PLUMBING = re.compile(r"lambda|Scheduler|Cancellation\.run|SliceMeter")


def printed(events: str) -> list[str]:
    command = ["jfr", "print", "--stack-depth", "64", "--events", events, sys.argv[1]]
    return subprocess.check_output(command, text=True).split("\n}\n")[:-1]


def print_top(title: str, counts: collections.Counter[str], whole: int, most: int) -> None:
    print(f"{title}:", ", ".join(f"{name} {100 * count / whole:.0f}" for name, count in counts.most_common(most)))


threads: collections.Counter[str] = collections.Counter()
inclusive, own = threads.copy(), threads.copy()
for sample in printed("jdk.ExecutionSample"):
    thread = re.sub(r"-?\d+$", "", sample.split('sampledThread = "')[-1].split('"')[0])
    if thread.startswith("".join(sys.argv[2:])):
        frames = re.findall(r"^    org\.halvern\.[a-z.]*([A-Z][^(]*)\(", sample, re.MULTILINE)
        threads[thread[-24:]] += 1
        inclusive.update({frame for frame in frames if not PLUMBING.search(frame)})
        own.update(frames[:1])
print_top(f"% of {threads.total()} samples, by thread", threads, threads.total(), 8)
print_top("with what they call", inclusive, threads.total(), 45)
print_top("own, with libraries", own, threads.total(), 25)
