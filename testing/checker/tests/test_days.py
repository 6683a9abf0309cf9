"""The judge's own reading of AS OF, TODAY and reports, on cases whose answers are stated literally."""

import unittest

from historycheck.history import Answer, Json
from historycheck.judge.bruteforce import Timeline
from historycheck.judge.reports import report_faults

from .story import code, event, sequence, step

EVENTS = [event("a", 1, "A", 0), event("b", 1, "B", 10)]
TO_B = [{"outcome": code("B")}]


def as_of(day: int, cohort: Json) -> Json:
    return {"op": "by-day", "of": cohort, "as_of": event("", 1, "", day).time, "reports": TO_B}


class Meaning(unittest.TestCase):
    def test_later_events_are_hidden_and_follow_up_ends_on_the_date(self) -> None:
        until_today = sequence(step(code("B"), None), step({"op": "today"}, [0, None]))
        followed = {"op": "periods", "of": code("A"), "exits": [{"next": code("C")}], "joined": None, "clipped": None}
        self.assertEqual([Timeline(EVENTS).holds(as_of(day, until_today)) for day in (9, 10)], [False, True])
        reported = [Timeline(EVENTS).reports(as_of(day, followed)) for day in (9, 10)]
        self.assertEqual(reported, [[(9, False)], [(10, True)]])

    def test_a_curve_that_is_a_day_off_is_found(self) -> None:
        def faults(day: int) -> int:
            report = {"people": 1, "events": 1, "curve": [{"day": day, "events": 1, "censored": 0}]}
            answer = Answer("gateway-1", 0, 1, 200, {"reports": [report]}, 9000)
            return len(list(report_faults(answer, TO_B, [[(10, True)]])))

        self.assertEqual([faults(10), faults(9)], [0, 1])
