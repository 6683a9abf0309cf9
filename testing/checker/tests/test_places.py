"""The judge's own reading of the forms that ask for an event's site, on cases whose answers are stated literally."""

import unittest

from historycheck.history import Event, Json
from historycheck.judge.bruteforce import Timeline
from historycheck.queries import text_of

from .story import code, event, sequence, step


def at(site: str, kind: str, day: int) -> Event:
    return event(f"{site}{kind}{day}", 1, kind, day)._replace(site=site)


def later_b(where: str) -> Json:
    return {"of": code("B"), "least": 1, "most": None, "side": "AFTER", "range": [1, None], "where": where}


class Meaning(unittest.TestCase):
    def test_one_event_of_a_tie_must_pass_all_guards(self) -> None:
        tie = Timeline([at("a", "A", 0), at("b", "A", 0), at("b", "B", 3)])
        guards = [later_b("ELSEWHERE"), later_b("AT THE SAME SITE")]
        asked = [sequence(step(code("A"), None, *some)) for some in (guards[:1], guards[1:], guards)]
        self.assertEqual(list(map(tie.holds, asked)), [True, True, False])

    def test_values_are_compared_as_decimals_and_within_a_site(self) -> None:
        change = {"way": "BELOW", "sign": ">=", "amount": 0.3}
        query = sequence(step(code("A"), None, {**later_b("AT THE SAME SITE"), "change": change}))
        own = at("a", "A", 0)._replace(value=0.9)
        holds = [Timeline([own, at(site, "B", 1)._replace(value=1.2)]).holds(query) for site in "ab"]
        self.assertEqual(holds, [True, False])

    def test_sites_are_counted_once_each(self) -> None:
        query = sequence(step(code("A"), None, {**later_b(""), "least": 2, "counts_sites": True}))
        events = [at("a", "A", 0), at("b", "B", 1), at("b", "B", 2), at("a", "B", 2)]
        self.assertEqual([Timeline(some).holds(query) for some in (events[:3], events)], [False, True])
        self.assertIn("AT LEAST 2 SITES OF", text_of(query))
