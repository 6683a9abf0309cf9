"""Turns a gateway's replies into data frames."""

import io
import json
import zipfile
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd


@dataclass(frozen=True)
class Counts:
    """A cohort's size. If `blurred`, every count has noise, and "fewer than 11" is None or NA."""

    count: int | None
    blurred: bool
    attrition: pd.DataFrame
    """The columns `after` and `count`."""
    breakdown: pd.DataFrame | None
    """The columns `by` (sex, age or year), `label` and `count`, if it was asked for."""
    by_site: pd.DataFrame | None
    """The columns `site` and `count`, if it was asked for. A member may be at several sites."""
    person_years: float | None
    """With a breakdown of a query that has exits, as are `periods` and `open_periods`."""
    periods: int | None
    open_periods: int | None
    """Those of the periods that never end. They add nothing to `person_years`."""
    snapshot: str
    reading: str
    notes: list[str]
    unmatched: list[str]
    unmatched_tags: list[str]


def counts(answer: dict[str, Any]) -> Counts:
    breakdown = answer.get("breakdown", {})
    cells = [{"by": by} | cell for by in ("sex", "age", "year") for cell in breakdown.get(by, [])]
    return Counts(
        count=_number(answer["count"]),
        blurred=answer.get("blurred", False),
        attrition=_counted(answer["attrition"], "after"),
        breakdown=_counted(cells, "by", "label") if breakdown else None,
        by_site=_counted(answer["bySite"], "site") if "bySite" in answer else None,
        person_years=breakdown.get("personYears"),
        periods=breakdown.get("periods"),
        open_periods=breakdown.get("openPeriods"),
        snapshot=answer["snapshot"]["id"],
        reading=answer["reading"],
        notes=answer["notes"],
        unmatched=answer["unmatchedCodes"],
        unmatched_tags=answer["unmatchedTags"],
    )


def cohort(export: bytes) -> pd.DataFrame:
    """The export's table, with its record as `attrs`."""
    with zipfile.ZipFile(io.BytesIO(export)) as files, files.open("cohort.csv") as table:
        frame = pd.read_csv(table, dtype=str, na_filter=False)
        frame.attrs.update(json.loads(files.read("cohort.json")))
    for name in frame.columns:
        if name == "patient":
            # The export puts a space before what a spreadsheet would run.
            frame[name] = frame[name].str.removeprefix(" ")
        elif name.endswith("_id"):
            frame[name] = frame[name].astype("int64")
        else:
            # In seconds, since nanoseconds only reach from 1677 to 2262. An empty end becomes NaT.
            times = pd.Series(np.array(frame[name].str.removesuffix("Z"), dtype="datetime64[s]"))
            frame[name] = times.dt.tz_localize("UTC") if name.endswith("_time") else times
    return frame


def _counted(rows: list[dict[str, Any]], *labels: str) -> pd.DataFrame:
    frame = pd.DataFrame(rows, columns=labels)
    frame["count"] = pd.array([_number(row["count"]) for row in rows], dtype="Int64")
    return frame


def _number(count: int | str) -> int | None:
    return None if isinstance(count, str) else count


def definitions(listed: list[dict[str, Any]]) -> pd.DataFrame:
    rows = [each | {"time": pd.Timestamp(each["time"]), "who_name": each.get("whoName")} for each in listed]
    return pd.DataFrame(rows, columns=["name", "version", "query", "who", "time", "who_name"])
