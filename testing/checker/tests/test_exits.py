"""The judge's own reading of exits, on cases whose answers are stated literally."""

import unittest

from historycheck.history import OPEN, Event, Json
from historycheck.judge.bruteforce import Timeline
from historycheck.names import DAY, FIRST_DAY
from historycheck.queries import text_of

from .story import NAMES, Story, code, event, plants, sequence, step
from .test_spans import day

OWN_END: Json = {"offset": 0, "from_end": True}


def span(kind: str, start: int, end: int | None) -> Event:
    return event(f"{kind}{start}-{end}", 1, kind, start)._replace(end=end and (OPEN if end == OPEN else day(end)))


def lasting(*exits: Json, joined: int = 0, clipped: list[int] | None = None) -> Json:
    return {"op": "periods", "of": code("A"), "exits": exits, "joined": joined * DAY, "clipped": clipped}


def days(query: Json, *events: Event) -> list[tuple[int, ...]]:
    periods = Timeline(events).periods(query)
    return [tuple(OPEN if time == OPEN else (time - FIRST_DAY) // DAY for time in each) for each in periods]


class Meaning(unittest.TestCase):
    def test_periods_join_if_they_overlap_or_lie_within_the_gap(self) -> None:
        events = [span("A", 1, 3), span("A", 3, 4), span("A", 6, None), span("A", 9, OPEN)]
        self.assertEqual(days(lasting(OWN_END), *events), [(1, 4), (6, 6), (9, OPEN)])
        self.assertEqual(days(lasting(OWN_END, joined=2), *events), [(1, 6), (9, OPEN)])

    def test_the_earliest_exit_counts_and_one_that_never_comes_leaves_it_open(self) -> None:
        query = lasting({"end_of": code("B")}, {"next": code("C")})
        events = [span("A", 1, None), span("B", 1, 2), span("B", 2, 4), span("A", 5, None), span("C", 5, None)]
        self.assertEqual(days(query, *events, span("A", 7, None)), [(1, 4), (5, 5), (7, OPEN)])
        self.assertEqual(text_of(query), '"ZQ:A" LASTING UNTIL THE EARLIEST OF (THE END OF "ZQ:B", THE NEXT "ZQ:C")')

    def test_an_entry_whose_exit_comes_before_it_is_dropped(self) -> None:
        self.assertEqual(days(lasting({**OWN_END, "offset": -2 * DAY}), span("A", 1, 2), span("A", 5, 9)), [(5, 7)])

    def test_clipping_keeps_both_its_ends(self) -> None:
        events = [span("A", 1, 2), span("A", 3, 4), span("A", 6, OPEN)]
        self.assertEqual(days(lasting(OWN_END, clipped=[day(4), day(8)]), *events), [(4, 4), (6, 8)])

    def test_one_era_must_hold_the_whole_window(self) -> None:
        events = [span("A", 1, 3), span("A", 5, 9), span("B", 6, None)]
        guards = [{"during": lasting(OWN_END, joined=gap), "negated": False, "range": [-4 * DAY, 0]} for gap in (1, 2)]
        self.assertEqual([Timeline(events).holds(sequence(step(code("B"), None, it))) for it in guards], [False, True])


@plants(Meaning, "exact")
def a_period_runs_past_an_exit_at_another_site(story: Story, planted: bool) -> None:
    story.write("a", 1, span("A", 0, None))
    story.write("b", 1, span("C", 2, None))
    answer = story.ask(1, 1, 1, tree=lasting({"next": code("C")}))
    end_date, end_time = ("", "") if planted else ("2020-01-03", "2020-01-03T00:00:00Z")
    answer.options = ["periods"]
    answer.body["periods"] = [[NAMES.patient(1), "2020-01-01", end_date, "2020-01-01T00:00:00Z", end_time]]
