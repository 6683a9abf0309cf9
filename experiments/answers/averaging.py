"""What a counts token learns of a small count by subtracting and averaging, on a cluster made for it.

python3 averaging.py data > events.csv
halvern load --dir D --site S events.csv
halvern token create --dir D trial --role counts --queries-per-day 1000000 > trial.token
python3 averaging.py GATEWAY_URL trial.token
"""

import random
import sys
from concurrent.futures import ThreadPoolExecutor
from math import sqrt
from pathlib import Path
from statistics import mean

from gateway import Gateway

SECRETS = [(0, 1, 0, 2, 0, 5)[number % 6] for number in range(60)]
BASES = 200
PAIRS = 250


def write_data() -> None:
    print("patient,code,time")
    for base in range(BASES):
        for patient in range(40):
            print(f"b{base}-{patient},BASE:{base},2024-01-01")
    for number, patients in enumerate(SECRETS):
        for patient in range(patients):
            print(f"s{number}-{patient},SECRET:{number},2024-01-01")


def differences(gateway: Gateway, number: int, *, other_cohorts: bool) -> list[int]:
    """Each is a cohort with the secret less the same without it. An absent code rewords the query."""
    choice = random.Random(number)
    found = []
    for pair in range(PAIRS):
        if other_cohorts or pair == 0:
            codes = " OR ".join(f'"BASE:{base}"' for base in choice.sample(range(BASES), 3))
        base = f'{codes} OR "ABSENT:{pair}"'
        found.append(gateway.ask(f'{base} OR "SECRET:{number}"')["count"] - gateway.ask(base)["count"])
    return found


def report(gateway: Gateway, *, other_cohorts: bool) -> None:
    with ThreadPoolExecutor(6) as pool:
        trials = list(pool.map(lambda n: differences(gateway, n, other_cohorts=other_cohorts), range(len(SECRETS))))
    for pairs in (1, 10, 50, PAIRS):
        results = [(mean(trial[:pairs]), truth) for trial, truth in zip(trials, SECRETS, strict=True)]
        print(
            f"{'other cohorts' if other_cohorts else 'rewording':14} {2 * pairs:4} queries:",
            scores(results, other_cohorts=other_cohorts),
        )


def by_attrition(gateway: Gateway, number: int, rows: int) -> float:
    """Two tables, with the secret and without it, each row of which is another cohort."""
    narrowing = "".join(f' AND NOT "BASE:{base}"' for base in random.Random(number).sample(range(BASES), rows - 1))
    with_it, without = (
        gateway.ask(first + narrowing, attrition=True)["attrition"]
        for first in (f'("BASE:*" OR "SECRET:{number}")', '"BASE:*"')
    )
    return mean(one["count"] - other["count"] for one, other in zip(with_it, without, strict=True))


def report_attrition(gateway: Gateway) -> None:
    for rows in (5, 125):
        results = [(by_attrition(gateway, number, rows), truth) for number, truth in enumerate(SECRETS)]
        print(f"2 tables of {rows:3} rows:", scores(results, other_cohorts=True))


def scores(results: list[tuple[float, int]], *, other_cohorts: bool) -> str:
    return (
        f"error {sqrt(mean((guess - truth) ** 2 for guess, truth in results)):.1f}, "
        f"exactly right {mean(max(0, round(guess)) == truth for guess, truth in results):.0%}, "
        f"none or some right {mean(is_some(guess, other_cohorts) == (truth > 0) for guess, truth in results):.0%}"
    )


def is_some(guess: float, other_cohorts: bool) -> bool:
    """Over one cohort, any lasting difference shows that its members changed."""
    return (guess if other_cohorts else abs(guess)) >= 0.5


if sys.argv[1] == "data":
    write_data()
else:
    asked = Gateway(sys.argv[1], Path(sys.argv[2]).read_text())
    report(asked, other_cohorts=False)
    report(asked, other_cohorts=True)
    report_attrition(asked)
