"""Queries with exits: as a whole, which gives each member periods, and as the spans or the step of another pattern."""

from .history import Json
from .names import DAY, FIRST_DAY
from .spans import SpanQueryMaker


class ExitQueryMaker(SpanQueryMaker):
    def cohort(self) -> Json:
        roll = self._random.random()
        if roll < 0.7:
            entries = self._sequence(self._random.choice([1, 2])) if roll < 0.35 else self._instants()
            cohort = self._periods(entries)
        else:
            era = self._periods(self._plain())
            held = {"during": era, "negated": roll < 0.76, "range": self._random.choice([None, [-10 * DAY, 0]])}
            first = {"of": self._plain(), "gap": None, "guards": [held] if roll < 0.9 else []}
            steps = [first] if roll < 0.9 else [first, {"of": era, "gap": self._range(), "guards": []}]
            cohort = {"op": "sequence", "steps": steps, "within": None}
        return {"op": "by-day", "of": cohort} if self._random.random() < 0.25 else cohort

    def _periods(self, entries: Json) -> Json:
        exits = [self._exit() for _ in range(self._random.choice([1, 1, 2, 3]))]
        joined = self._random.choice([None, None, DAY, 10 * DAY])
        clipped = [FIRST_DAY + 20 * DAY, FIRST_DAY + 90 * DAY] if self._random.random() < 0.25 else None
        return {"op": "periods", "of": entries, "exits": exits, "joined": joined, "clipped": clipped}

    def _exit(self) -> Json:
        roll = self._random.random()
        if roll < 0.25:
            return {"offset": self._random.choice([1, 10, 30]) * DAY, "from_end": False}
        if roll < 0.55:
            return {"offset": self._random.choice([0, 0, 5, -5]) * DAY, "from_end": True}
        return {"end_of": self._spans()} if roll < 0.8 else {"next": self._selector()}


def has_periods(query: Json) -> bool:
    """True if an export of its cohort has a row for each period."""
    return has_periods(query["of"]) if query["op"] == "by-day" else bool(query["op"] == "periods")
