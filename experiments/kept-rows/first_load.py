"""Times first loads of one OMOP folder by several builds in turn, each into a fresh site of one replica.

usage: first_load.py DATA_SET WORK_FOLDER FIRST_PORT ROUNDS HALVERN...
With DELTA in the environment, that folder is then loaded with --add.
"""

import os
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path


def size(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file()) >> 20


def nameless_bytes(pid: int) -> int:
    try:
        return sum(
            link.stat().st_size for link in Path(f"/proc/{pid}/fd").iterdir() if "halvern-load" in os.readlink(link)
        )
    except OSError:
        return 0


def timed(*command: object) -> str:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    start = time.monotonic()
    process = subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, text=True)
    temporary = 0
    while process.poll() is None:
        temporary = max(temporary, nameless_bytes(process.pid))
        time.sleep(0.1)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return (
        f"exit {process.returncode}, {time.monotonic() - start:.1f} s, command {cpu:.0f} s of CPU, "
        f"{temporary >> 20} MiB temporary, load average {os.getloadavg()[0]:.0f}; "
        + process.communicate()[0].strip().split("\n")[-1]
    )


def main() -> None:
    data, work, port, rounds, *builds = sys.argv[1:]
    cluster = Path(work) / "cluster"
    for _ in range(int(rounds)):
        for halvern in builds:
            subprocess.run(
                [
                    halvern,
                    "up",
                    "--dir",
                    cluster,
                    "--sites",
                    "a",
                    "--replicas",
                    "1",
                    "--ledgers",
                    "1",
                    "--gateways",
                    "1",
                    "--first-port",
                    port,
                ],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            try:
                load = [halvern, "load", "--dir", cluster, "--site", "a"]
                print(halvern, timed(*load, data), flush=True)
                print(f"  stored {size(cluster / 'data')} MiB, kept {size(cluster / 'sources')} MiB", flush=True)
                if "DELTA" in os.environ:
                    print("  delta:", timed(*load, "--add", os.environ["DELTA"]), flush=True)
            finally:
                subprocess.run([halvern, "down", "--dir", cluster], check=True, stdout=subprocess.DEVNULL)
                shutil.rmtree(cluster)


main()
