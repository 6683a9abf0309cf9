"""Queries as of a date, some with TODAY and some with reports."""

from .history import Json
from .names import DAY, FIRST_DAY
from .queries import SPAN_DAYS, QueryMaker


class DatedQueryMaker(QueryMaker):
    def cohort(self) -> Json:
        roll, cohort = self._random.random(), self._sequence(self._random.choice([1, 2]))
        reports: list[Json] = []
        if roll < 0.35:
            # As a first step it would take in the markers' patients, whom the judge does not follow.
            cohort["steps"].append({"gap": [0, 60 * DAY], "of": {"op": "today"}, "guards": [self._guard(True)]})
        elif roll < 0.8:
            exits = [{"offset": 30 * DAY, "from_end": False}]
            cohort = {"op": "periods", "of": cohort, "exits": exits, "joined": None, "clipped": None}
            reports = [{"guard": self._guard(False)}, {"guard": self._guard(False)}, {"outcome": self._selector()}]
        day = FIRST_DAY + self._random.randrange(SPAN_DAYS // 2, SPAN_DAYS) * DAY
        return {"op": "by-day", "of": cohort, "as_of": day, "reports": reports}
