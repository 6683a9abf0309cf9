"""Simulates rules for gathering writes into log entries, at the full size's 1,000 requests a second."""

import random
from collections.abc import Callable

SECONDS = 300
SHARES = [1 / (rank + 2.8) for rank in range(60)]
SITES = [1000 * share / sum(SHARES) for share in SHARES]
LEDGER = [550.0]

# From the mean gap between arrivals: how many items are enough, and how long the first may wait.
Rule = Callable[[float], tuple[int, float]]


def by_timer(wait: float, enough: int) -> Rule:
    return lambda _: (enough, wait)


def by_count(worth: float, longest: float) -> Rule:
    def rule(gap: float) -> tuple[int, float]:
        enough = 1
        while enough * (enough + 1) / 2 * gap < worth:
            enough += 1
        return enough, longest

    return rule


def simulate(name: str, rates: list[float], rule: Rule) -> None:
    draw, entries = random.Random(1), 0
    waits: list[float] = []
    for rate in rates:
        now, gap, due = 0.0, 1 / rate, 0.0
        queue: list[float] = []
        while now < SECONDS:
            step = draw.expovariate(rate)
            now += step
            gap += (step - gap) / 16
            if queue and now > due:
                waits += [due - arrival for arrival in queue]
                entries, queue = entries + 1, []
            enough, longest = rule(gap)
            due = due if queue else now + longest
            queue.append(now)
            if len(queue) >= enough:
                waits += [now - arrival for arrival in queue]
                entries, queue = entries + 1, []
    waits.sort()
    mean, p50, p99 = sum(waits) / len(waits), waits[len(waits) // 2], waits[len(waits) * 99 // 100]
    print(f"{name:28} {entries / SECONDS:4.0f} entries a second", end="; ")
    print(f"ms: mean {mean * 1e3:4.1f}, p50 {p50 * 1e3:4.1f}, p99 {p99 * 1e3:3.0f}")


for millis in 15, 40, 90:
    simulate(f"sites, timer {millis}", SITES, by_timer(millis / 1e3, 8))
for millis, most in (60, 60), (90, 90), (100, 50), (150, 75), (200, 50), (200, 100), (300, 100):
    simulate(f"sites, worth {millis}, most {most}", SITES, by_count(millis / 1e3, most / 1e3))
simulate("ledger, timer 5", LEDGER, by_timer(0.005, 500))
for millis, most in (20, 10), (30, 15), (60, 30):
    simulate(f"ledger, worth {millis}, most {most}", LEDGER, by_count(millis / 1e3, most / 1e3))
