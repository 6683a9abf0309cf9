"""Times every tenth definition of the phenotype library on invented patients.

    timing.py generate LIBRARY FOLDER PATIENTS   writes a.csv, b.csv and c.csv for `load`
    timing.py run LIBRARY GATEWAY_URL            needs HALVERN_TOKEN, and LIBRARY/omop as the vocabulary

LIBRARY holds definitions.jsonl.gz and omop/concept.csv.gz. The codes are those that the definitions name, drawn
by Zipf's law. A patient has a home site with two periods, and one in three has a second site with one more.
"""

import csv
import gzip
import io
import itertools
import json
import multiprocessing
import os
import random
import re
import sys
import time
import urllib.request
import zipfile
from collections.abc import Iterator
from datetime import date, timedelta
from typing import Any

SITES = "abc"
EVENTS_AT_HOME = 14
EVENTS_AWAY = 6
DAYS = [str(date(2012, 1, 1) + timedelta(day)) for day in range(4400)]
LONGEST_DAYS = {"drug_exposure": 90, "visit_occurrence": 10, "condition_occurrence": 20}


def definitions(library: str) -> list[dict[str, Any]]:
    with gzip.open(f"{library}/definitions.jsonl.gz", "rt") as lines:
        return [json.loads(line) for line in lines][::10]


def criteria(node: Any, name: str = "") -> Iterator[tuple[str, int]]:
    if isinstance(node, dict):
        if "CodesetId" in node:
            yield re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name).lower(), node["CodesetId"]
        for key, value in node.items():
            yield from criteria(value, key)
    elif isinstance(node, list):
        for value in node:
            yield from criteria(value)


def kinds(library: str) -> list[tuple[str, str]]:
    with gzip.open(f"{library}/omop/concept.csv.gz", "rt") as rows:
        codes = {
            int(row["concept_id"]): f"{row['vocabulary_id'].upper()}:{row['concept_code']}"
            for row in csv.DictReader(rows)
        }
    found = set()
    for definition in definitions(library):
        sets = {each["id"]: each["expression"]["items"] for each in definition["expression"]["ConceptSets"]}
        for table, number in criteria(definition["expression"]):
            included = [item for item in sets[number] if not item["isExcluded"]]
            found.update((codes[item["concept"]["CONCEPT_ID"]], table) for item in included[:3])
    ranked = sorted(found)
    random.Random(1).shuffle(ranked)
    return ranked


def write_site(library: str, folder: str, patients: int, site: int) -> None:
    ranked = kinds(library)
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(ranked) + 1)))
    draw = random.Random(site)
    with open(f"{folder}/{SITES[site]}.csv", "w") as file:
        out = csv.writer(file)
        out.writerow(["patient", "code", "time", "end", "value", "tags"])
        for patient in range(patients):
            at_home = patient % 3 == site
            if not at_home and (patient % 3 != (site + 1) % 3 or patient // 3 % 3):
                continue
            born = f"{1930 + patient % 80}-03-04"
            sex, gender = ("male", 8507) if patient % 2 else ("female", 8532)
            out.writerow([patient, "PERSON:birth", born, "", "", "table=person"])
            out.writerow([patient, f"PERSON:sex:{sex}", born, "", "", f"gender=OMOP:{gender}"])
            for first in (0, 2200) if at_home else (1500,):
                out.writerow(
                    [
                        patient,
                        "OBSERVATION:period",
                        DAYS[first + draw.randrange(300)],
                        DAYS[first + 1700 + draw.randrange(300)],
                        "",
                        "table=observation_period",
                    ]
                )
            for code, table in draw.choices(ranked, cum_weights=weights, k=EVENTS_AT_HOME if at_home else EVENTS_AWAY):
                day = draw.randrange(4200)
                end = DAYS[day + draw.randrange(LONGEST_DAYS[table])] if table in LONGEST_DAYS else ""
                value = draw.randrange(200) if table == "measurement" else ""
                out.writerow([patient, code, DAYS[day], end, value, f"table={table};column=standard"])


def post(url: str, body: dict[str, Any]) -> tuple[bytes, int]:
    headers = {"Authorization": "Bearer " + os.environ["HALVERN_TOKEN"]}
    start = time.monotonic()
    with urllib.request.urlopen(
        urllib.request.Request(url, json.dumps(body | {"timeoutMs": 60000}).encode(), headers)
    ) as reply:
        return reply.read(), round(1000 * (time.monotonic() - start))


def run(library: str, gateway: str) -> None:
    for attempt in "cold", "warm":
        timed = []
        for definition in definitions(library):
            body, millis = post(f"{gateway}/v1/queries", {"atlas": definition["expression"]})
            answer = json.loads(body)
            timed.append((millis, definition["id"], answer["count"], answer["stats"]["summaryBytes"]))
        timed.sort()
        print(attempt, "median", timed[len(timed) // 2], "p90", timed[len(timed) * 9 // 10])
        print("slowest (ms, id, count, bytes)", timed[-4:])
    for _ in range(3):
        body, millis = post(
            f"{gateway}/v1/cohorts", {"query": 'BY DAY; "OBSERVATION:period" LASTING UNTIL 100 DAYS AFTER IT'}
        )
        print(zipfile.ZipFile(io.BytesIO(body)).read("cohort.csv").count(b"\n") - 1, "periods in", millis, "ms")


if __name__ == "__main__":
    if sys.argv[1] == "generate":
        with multiprocessing.Pool(len(SITES)) as pool:
            pool.starmap(write_site, [(sys.argv[2], sys.argv[3], int(sys.argv[4]), site) for site in range(len(SITES))])
    else:
        run(sys.argv[2], sys.argv[3])
