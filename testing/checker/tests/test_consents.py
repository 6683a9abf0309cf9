"""Plants violations of the promise to patients who withdraw."""

import tempfile
import unittest
from pathlib import Path

from historycheck.history import NO_ANSWER, Consent, Event, LateCopy, Mark, RollCall
from historycheck.lab.leaks import find_erased

from .story import GROUPS, NAMES, Story, plants

FIRST, *OTHERS = NAMES.volunteers
OF_FIRST, OF_ANOTHER = (Event(NAMES.event_id("a", name), 1, name, "A", 0) for name in (FIRST, OTHERS[0]))


class Planted(unittest.TestCase):
    def test_the_search_finds_an_erased_name_and_knows_when_it_is_blind(self) -> None:
        for content, findings in [(OTHERS[0], 0), (OTHERS[0] + FIRST, 1), ("", 1)]:
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "log").write_text(content)
                self.assertEqual(len(list(find_erased({FIRST}, OTHERS[0], [Path(folder)]))), findings)


def ask_for(story: Story, order: str, status: int = 200) -> None:
    story.now += 2
    story.history.add(Consent(order, [FIRST], story.now - 1, story.now, status))


def call_roll(story: Story, members: list[str], complete: bool = True, torn: bool = False) -> None:
    story.now += 2
    story.history.add(RollCall(story.now - 1, story.now, "1.1", ["a", "b"], torn, complete, members))


@plants(Planted, "stays-withdrawn")
def an_incomplete_answer_lists_a_withdrawn_patient(story: Story, planted: bool) -> None:
    ask_for(story, "hide")
    call_roll(story, [FIRST] * planted, complete=False)


@plants(Planted, "stays-withdrawn")
def an_undo_is_forgotten(story: Story, planted: bool) -> None:
    ask_for(story, "hide")
    ask_for(story, "undo", 200 if planted else 503)
    call_roll(story, OTHERS)


@plants(Planted, "stays-withdrawn")
def a_refused_undo_beats_a_later_withdrawal(story: Story, planted: bool) -> None:
    for order, status in [("hide", 200), ("undo", 503), *[("hide", 200)] * planted]:
        ask_for(story, order, status)
    call_roll(story, [FIRST, *OTHERS])


@plants(Planted, "stays-withdrawn")
def so_does_one_that_got_no_answer(story: Story, planted: bool) -> None:
    for order, status in [("hide", 200), ("undo", NO_ANSWER), *[("hide", 200)] * planted]:
        ask_for(story, order, status)
    call_roll(story, [FIRST, *OTHERS])


@plants(Planted, "stays-withdrawn")
def an_erasure_that_was_given_up_beats_a_later_undo(story: Story, planted: bool) -> None:
    for order, status in [("erase", NO_ANSWER), *[("undo", 200)] * planted]:
        ask_for(story, order, status)
    call_roll(story, OTHERS)


@plants(Planted, "stays-withdrawn")
def an_erasure_is_refused_though_nothing_overtook_it(story: Story, planted: bool) -> None:
    ask_for(story, "erase", 409)
    story.now -= 0 if planted else 1.5
    ask_for(story, "undo")


@plants(Planted, "acts-in-order")
def a_late_release_ends_a_later_pin(story: Story, planted: bool) -> None:
    story.history.add(LateCopy("DELETE /v1/admin/pins/1.1", 0, 1, 200, overruled=planted))


@plants(Planted, "stays-withdrawn")
def an_erasure_is_undone(story: Story, planted: bool) -> None:
    ask_for(story, "erase")
    ask_for(story, "undo", 200 if planted else 409)


@plants(Planted, "stays-withdrawn")
def an_answer_sees_half_of_an_erasure(story: Story, planted: bool) -> None:
    story.history.add(Mark("volunteers", 0, "a b"))
    ask_for(story, "erase", 503)
    call_roll(story, [FIRST] * planted, torn=True)


@plants(Planted, "stays-erased")
def an_export_has_a_patient_whose_erasure_was_complete(story: Story, planted: bool) -> None:
    events = story.write("a", 1, OF_FIRST).events
    ask_for(story, "erase")
    story.history.add(Mark("erased", story.now - 0.5, FIRST * planted))
    story.export("a", 1, *events)


@plants(Planted, "export-exact")
def an_erasure_takes_another_patients_event(story: Story, planted: bool) -> None:
    events = story.write("a", 1, OF_FIRST, OF_ANOTHER).events
    ask_for(story, "erase")
    story.export("a", 1, *events[1 + planted :])


@plants(Planted, "export-exact")
def an_event_goes_before_its_patient_is_erased(story: Story, planted: bool) -> None:
    events = story.write("a", 1, OF_FIRST).events
    ask_for(story, "hide")
    story.export("a", 1, *events[planted:])
    ask_for(story, "erase")


@plants(Planted, "hides-a-replica", faults_known=True)
def every_site_is_missing_though_half_of_them_are_confirmed(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    body = story.ask_without_b(0, 0, [], 0).body
    body.update(canBeFinished=True, missingSites=["a", "b"] if planted else ["b"])
    del body["undeterminedCount"]
