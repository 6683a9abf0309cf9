"""Prints how often each candidate rule for a note fires on clean data.

Usage: rates.py FOLDER[:YEAR]...   With a year, the first site falls silent at its start.
Each folder has one SITE.csv.gz for each site, from `export` or `generate`.
A cell is the share of the codes with 20 patients that get a note, and then the share of all events that those
codes have.
"""

import sys
from pathlib import Path

import duckdb

SILENT = {
    "median x gap >= 20": "median * gap >= 20",
    "mean x gap >= 20": "events / span * gap >= 20",
    "and 20 events seen": "least(events, events / span * gap) >= 20",
    "patient-months, 20 seen": "least(visits, visits / span * gap) >= 20",
    "and 10 patients": "least(events, events / span * gap) >= 20 AND patients >= 10",
    "and 20 patients": "least(patients, events / span * gap) >= 20",
    "20 patients due": "least(patients, patients / span * gap) >= 20",
    **{
        f"last {months} months{name}": f"least(last{months}, last{months} / least(span, {months}) * gap) >= 20 {rule}"
        for months in (6, 12)
        for name, rule in {
            "": "",
            ", fell to a quarter": f"AND later * 4 < last{months} / least(span, {months}) * gap",
            ", fell to a tenth": f"AND later * 10 < last{months} / least(span, {months}) * gap",
            ", a tenth, 10 patients": f"AND later * 10 < last{months} / least(span, {months}) * gap AND patients >= 10",
        }.items()
    },
    "last 6, a tenth, 20 patient-months seen": "last6 / least(span, 6) * gap >= 20 AND visits6 >= 20 AND later"
    " * 10 < last6 / least(span, 6) * gap",
    "last 6, a tenth, patient-months": "least(visits6, visits6 / least(span, 6) * gap) >= 20 AND later * 10 <"
    " last6 / least(span, 6) * gap",
}
LACKING = {
    "pooled rate, 20": "patients * 10 < predicted AND predicted >= 20",
    "pooled rate, 50": "patients * 10 < predicted AND predicted >= 50",
    "median rate, 20": "patients * 10 < by_median AND by_median >= 20",
    "blurred, 20": "patients < k AND by_common >= 20",
    "blurred, k + 4 sqrt k": "patients < k AND by_common >= k + 4 * sqrt(k)",
    "blurred, median rate, k + 4 sqrt k": "patients < k AND by_usual >= k + 4 * sqrt(k)",
    "blurred, 10 k": "patients < k AND by_common >= 10 * k",
}


def rates(folder: str, stop: str = "9999") -> dict[str, str]:
    db = duckdb.connect(config={"threads": 3, "memory_limit": "4GB"})
    db.execute(f"""
    CREATE TABLE e AS SELECT filename site, patient, code, time[:4]::INT * 12 + time[6:7]::INT - 1 AS m
      FROM read_csv('{folder}/*.csv.gz', filename = true, all_varchar = true) WHERE code IS NOT NULL;
    DELETE FROM e WHERE site = (SELECT min(site) FROM e) AND m >= {stop} * 12;
    CREATE TABLE codes AS SELECT code, count(*) weight, 11 + hash(code) % 11 k FROM e GROUP BY 1 HAVING
      count(DISTINCT patient) >= 20;
    CREATE TABLE held AS SELECT site, code, count(DISTINCT patient) patients FROM e JOIN codes USING (code)
      GROUP BY ALL;
    CREATE TABLE months AS SELECT *, median(n) OVER (PARTITION BY site, code) median FROM
      (SELECT site, code, k, m, count(*) n, count(DISTINCT patient) p FROM e JOIN codes USING (code)
       WHERE m <= year(today()) * 12 + month(today()) - 1 GROUP BY ALL);
    CREATE MACRO usual(lasts) AS list_sort(lasts)[len(lasts) // 2 + 1];
    CREATE TABLE steady AS SELECT *, usual(list(last) OVER (PARTITION BY code)) - last gap FROM
      (SELECT site, code, max(m) AS last, max(m) - min(m) + 1 span, sum(n) events, sum(p) visits, max(median) median
       FROM months WHERE n * 10 >= median GROUP BY ALL) JOIN held USING (site, code);
    CREATE OR REPLACE TABLE steady AS FROM steady JOIN
      (SELECT site, code, sum(if(m > last, n, 0)) later, sum(if(last - m BETWEEN 0 AND 5, n, 0)) last6,
         sum(if(last - m BETWEEN 0 AND 11, n, 0)) last12, sum(if(last - m BETWEEN 0 AND 5, p, 0)) visits6
       FROM months JOIN steady USING (site, code) GROUP BY ALL) USING (site, code);
    CREATE TABLE crowded AS SELECT *, usual(list(last) OVER (PARTITION BY code)) - last gap FROM
      (SELECT site, code, max(m) AS last, list(m) ms FROM months WHERE n * 10 >= median AND p >= k GROUP BY ALL);
    CREATE TABLE shares AS SELECT *,
        size * (sum(patients) OVER w - patients) / (sum(size) OVER w - size) predicted,
        size * usual(list(if(patients >= k, patients / size, 0)) OVER w) by_usual,
        size * median(patients / size) OVER w by_median,
        size * sum(if(patients >= k, patients, 0)) OVER w / (sum(size) OVER w - size) by_common
      FROM (SELECT site, code, k, size, coalesce(patients, 0) patients FROM codes
        CROSS JOIN (SELECT site, count(DISTINCT patient) size FROM e GROUP BY 1) LEFT JOIN held USING (site, code))
      WINDOW w AS (PARTITION BY code);
    """)
    rules = {f"silent: {name}": f"steady WHERE gap >= 2 AND {rule}" for name, rule in SILENT.items()}
    for run in (1, 3, 4, 6):
        rules[f"silent: blurred, {run} months in a row"] = (
            f"crowded WHERE gap >= 2 AND list_has_all(ms, range(last - {run - 1}, last))"
        )
    rules |= {f"lacking: {name}": f"shares WHERE {rule}" for name, rule in LACKING.items()}
    cells = {"codes": str(db.sql("SELECT count(*) FROM codes").fetchone()[0])}
    for name, noted in rules.items():
        share, weight = db.sql(f"""SELECT avg(noted::INT), sum(weight * noted::INT) / sum(weight)
            FROM (SELECT weight, code IN (SELECT code FROM {noted}) noted FROM codes)""").fetchone()
        cells[name] = f"{100 * (share or 0):.2f}, {100 * (weight or 0):.1f}"
    return cells


columns = {Path(folder).name: rates(*folder.split(":")) for folder in sys.argv[1:]}
print("| Rule |", " | ".join(columns), "|")
for rule in next(iter(columns.values())):
    print("|", rule, "|", " | ".join(cells[rule] for cells in columns.values()), "|")
