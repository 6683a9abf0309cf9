"""Keeps one site replica dead, paused or slow at all times, for `halvern bench` to run against.

On several hosts, run it on each with its own --turn. They take turns by the clock.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time

PERIOD_SECONDS = 20
# Time to ask who leads, before the last fault has ended.
LEAD_SECONDS = 5


def halvern(*words):
    command = [options.halvern, words[0], "--dir", options.dir, *words[1:]]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def choose(leader):
    nodes = json.loads(halvern("status", "--json"))["nodes"]
    here = [n for n in nodes if n["role"] == "site" and n["pid"] and os.path.isdir(n["dataDir"])]
    return random.choice([n for n in here if n["leader"] == leader] or here)


def dead(node, end):
    os.kill(node["pid"], signal.SIGKILL)
    sleep_until(end)
    halvern("up", "--node", node["name"])


def paused(node, end):
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        sleep_until(end)
    finally:
        os.kill(node["pid"], signal.SIGCONT)


def slow(node, end):
    """It runs for a tenth of every 200 ms."""
    while time.time() < end:
        paused(node, time.time() + 0.18)
        time.sleep(0.02)


def take_turns():
    first = int(time.time() + LEAD_SECONDS) // PERIOD_SECONDS + 1
    for period in range(first, first + options.seconds // PERIOD_SECONDS):
        if period % options.hosts == options.turn:
            random.seed(period)
            sleep_until(period * PERIOD_SECONDS - LEAD_SECONDS)
            victim = choose(leader=period % 2 == 0)
            fault = (dead, paused, slow)[period % 3]
            sleep_until(period * PERIOD_SECONDS)
            role = "leader" if victim["leader"] else "follower"
            print(int(time.time()), fault.__name__, victim["name"], role, flush=True)
            fault(victim, (period + 1) * PERIOD_SECONDS)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--halvern", required=True, help="the launcher")
parser.add_argument("--dir", required=True, help="the cluster's folder, or this host's bundle")
parser.add_argument("--seconds", type=int, required=True)
parser.add_argument("--hosts", type=int, default=1)
parser.add_argument("--turn", type=int, default=0, help="from 0")
options = parser.parse_args()
# So that no replica is left stopped.
signal.signal(signal.SIGTERM, lambda *_: sys.exit())

take_turns()
