"""The judge's own reading of the language, on cases whose answers are stated literally."""

import unittest

from historycheck.history import Event, Json
from historycheck.judge.bruteforce import Timeline, attrition_stages
from historycheck.lab.schedule import draw, finale
from historycheck.names import DAY, seconds_of
from historycheck.queries import BIRTH_CODE, compare, text_of

from .story import A_THEN_B, code, event, none_between, sequence, step


def timeline(text: str, partial: bool = False) -> Timeline:
    """`A0 B5=9` is an A on day 0, and a B with the value 9 on day 5."""
    fields = [(word[0], *word[1:].partition("=")[::2]) for word in text.split()]
    events = [event("", 1, kind, int(day), value=float(value) if value else None) for kind, day, value in fields]
    return Timeline(events, partial=partial)


WITHIN_TEN = sequence(step(code("A")), step(code("B"), [1, 10 * DAY]))
UNINTERRUPTED = sequence(step(code("A")), step(code("B"), [1, None], none_between(code("D"))))
A_NEVER_D: Json = {"op": "and", "of": [code("A"), code("D")], "negated": [False, True]}


class Meaning(unittest.TestCase):
    def check(self, tree: Json, members: list[str], others: list[str]) -> None:
        self.assertEqual([text for text in members + others if timeline(text).holds(tree)], members)

    def test_a_window_has_its_far_edge_only_and_any_start_counts(self) -> None:
        self.check(WITHIN_TEN, ["A0 B10", "A0 A50 A99 B55"], ["A0 B11", "A0 B0", "B0 A5"])

    def test_between_is_strict_and_not_greedy(self) -> None:
        self.check(UNINTERRUPTED, ["A0 D0 B5 D5", "A0 D1 A2 B5"], ["A0 D1 B5"])

    def test_counts_are_of_distinct_instants(self) -> None:
        twice = {"of": code("B"), "least": 2, "most": None, "side": "AFTER", "range": [1, None]}
        self.check(sequence(step(code("A"), None, twice)), ["A0 B1 B2"], ["A0 B1 B1", "B0 B1 A2"])

    def test_the_last_result_is_not_the_last_high_one(self) -> None:
        self.check(
            {"op": "last-above", "of": code("L"), "value": 4}, ["L0=1 L1=5", "L1=1 L1=5"], ["L0=5 L1=4", "L0=5 L1"]
        )

    def test_all_within_limits_one_and_the_same_match(self) -> None:
        self.check({**A_THEN_B, "within": 3 * DAY}, ["A0 A5 B8"], ["A0 B4 A9"])

    def test_a_missing_site_can_undo_only_negations(self) -> None:
        self.assertTrue(timeline("A0 B5", partial=True).holds(WITHIN_TEN))
        self.assertFalse(timeline("A0 B5", partial=True).holds(UNINTERRUPTED))
        self.assertFalse(timeline("A0", partial=True).holds(A_NEVER_D))
        self.assertTrue(timeline("", partial=True).may_hold(A_NEVER_D))
        self.assertFalse(timeline("D0", partial=True).may_hold(A_NEVER_D))

    def test_a_window_may_lie_on_both_sides_with_its_ends(self) -> None:
        around = {"of": code("B"), "least": 1, "most": None, "side": "AFTER", "range": [-7 * DAY, 3 * DAY]}
        self.check(sequence(step(code("A"), None, around)), ["B0 A7", "A0 B0", "A0 B3"], ["B0 A8", "A0 B4"])

    def test_a_comparison_reads_only_its_unit(self) -> None:
        weighed = Timeline([event("", 1, "U", 0, value=5)._replace(unit="mg")])
        passes = {unit: weighed.holds(compare(code("U"), 5, "<=", unit)) for unit in ("mg", "*", "g", "")}
        self.assertEqual(passes, {"mg": True, "*": True, "g": False, "": False})

    def test_by_day_makes_one_dates_events_simultaneous(self) -> None:
        morning = event("", 1, "A", 0)
        same_day = Timeline([morning, event("", 1, "B", 0)._replace(time=morning.time + 60)])
        self.assertTrue(same_day.holds(A_THEN_B))
        self.assertFalse(same_day.holds({"op": "by-day", "of": A_THEN_B}))

    def test_age_is_completed_years_since_the_earliest_birth(self) -> None:
        def aged(*births: str, sign: str = ">=", by_year: bool = False, partial: bool = False) -> bool:
            events = [Event("", 1, "p", BIRTH_CODE, seconds_of(f"{birth}Z")) for birth in births]
            guard = {"age": 65, "sign": sign, "by_year": by_year}
            on_new_years_day_2020 = Timeline([*events, event("", 1, "A", 0)], partial=partial)
            return on_new_years_day_2020.holds(sequence(step(code("A"), None, guard)))

        self.assertTrue(aged("1960-01-01T00:00", "1955-01-01T00:00"))
        self.assertTrue(aged("1955-01-01T23:59:59"))
        self.assertFalse(aged("1955-01-02T00:00:00"))
        self.assertTrue(aged("1955-12-31T00:00", by_year=True))
        self.assertFalse(aged(sign="<"))
        self.assertTrue(aged("1960-01-01T00:00", sign="<"))
        self.assertFalse(aged("1960-01-01T00:00", sign="<", partial=True))
        self.assertFalse(aged("1950-01-01T00:00", partial=True))

    def test_attrition_has_a_row_for_each_step_and_guard(self) -> None:
        expected = ['"ZQ:A"', '"ZQ:A" THEN "ZQ:B"', '"ZQ:A" THEN "ZQ:B" AND NOT "ZQ:D" BEFORE IT']
        self.assertEqual(list(map(text_of, attrition_stages(UNINTERRUPTED))), expected)


class Schedules(unittest.TestCase):
    def test_a_seed_fixes_the_schedule(self) -> None:
        self.assertEqual(draw(5, ["a", "b"], 50), draw(5, ["a", "b"], 50))
        self.assertNotEqual(draw(5, ["a", "b"], 50), draw(6, ["a", "b"], 50))

    def test_no_group_loses_two_disks_at_once(self) -> None:
        for episode in draw(1, ["a", "b", "c"], 2000) + finale(1, ["a", "b", "c"]):
            self.assertEqual(len({planned.group for planned in episode}), len(episode))
            for planned in episode:
                if planned.kind in ("empty-disk", "corrupt-disk", "live-corruption", "old-files", "old-disk-image"):
                    self.assertIn(planned.aim, ("leader", "follower"))
