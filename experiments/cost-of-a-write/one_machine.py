"""Live writes on one machine, each site as busy as at full size: one_machine.py HALVERN SITES SECONDS FIRST-PORT

A proxy puts the ledger 40 ms from the sites. The client is beside them, so add its own round trip to the times.
"""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ONE_WAY_SECONDS = 0.02
WARM_UP_SECONDS = int(os.environ.get("WARM_UP", "30"))
IDLE_SECONDS = 10
FRONT = "127.0.0.2"
halvern, sites, seconds, first_port = sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4]
loop = asyncio.new_event_loop()
running = set()


async def carry(reader, writer, delay):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            loop.call_later(delay, writer.write, data)
    loop.call_later(delay, writer.close)


async def serve(reader, writer):
    running.add(asyncio.current_task())
    try:
        hello = await reader.read(1 << 18)  # Between nodes, it names the caller.
        back, on = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
    except OSError:
        writer.close()
        return
    on.write(hello)
    delay = ONE_WAY_SECONDS * (b"site-" in hello)
    await asyncio.gather(carry(reader, on, delay), carry(back, writer, delay))


def move_ledger_away(layout):
    text = layout.read_text()
    for ports in re.findall(r"role: ledger.*http: (\d+), rpc: (\d+)", text):
        for port in ports:
            running.add(loop.run_until_complete(asyncio.start_server(serve, FRONT, int(port))))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    text = re.sub(r"(role: ledger, host: )\w+", r"\1far", text)
    layout.write_text(re.sub(r"hosts:\n( *)", rf"\g<0>- {{name: far, address: {FRONT}, bind: 127.0.0.1}}\n\1", text))


with tempfile.TemporaryDirectory() as folder:

    def command(*words):
        return [halvern, words[0], "--dir", folder, *map(str, words[1:])]

    def run(*words):
        subprocess.run(command(*words), check=True, stdout=subprocess.DEVNULL)

    def threads_over(span):
        meter = [sys.executable, Path(__file__).with_name("wakeups.py"), str(span), *Path(folder).glob("run/*.pid")]
        return subprocess.run(meter, check=True, capture_output=True, text=True).stdout

    try:
        start = time.monotonic()
        names = ",".join(f"site-{number + 1:02}" for number in range(sites))
        run("up", "--sites", names, "--replicas", 3, "--ledgers", 3, "--gateways", 1, "--first-port", first_port)
        up_seconds = time.monotonic() - start
        run("generate", "--patients", 500 * sites)
        run("down")
        move_ledger_away(Path(folder, "cluster.yaml"))
        run("up")
        rate = ["--mode", "writes", "--writes-per-second", 5000 * sites // 60, "--already-warm"]
        with subprocess.Popen(command("bench", *rate, "--warm-up", WARM_UP_SECONDS, "--seconds", seconds)):
            time.sleep(WARM_UP_SECONDS)
            busy = threads_over(seconds)
        print(f"{busy}Idle: {threads_over(IDLE_SECONDS)}The first up took {up_seconds:.1f} s")
    finally:
        run("down")
