"""Plants violations of the promise to patients who withdraw."""

import unittest

from historycheck.history import Consent, Mark, RollCall

from .story import GROUPS, NAMES, Story, plants

FIRST, *OTHERS = NAMES.volunteers


class Planted(unittest.TestCase):
    pass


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
def an_erasure_is_undone(story: Story, planted: bool) -> None:
    ask_for(story, "erase")
    ask_for(story, "undo", 200 if planted else 409)


@plants(Planted, "stays-withdrawn")
def an_answer_sees_half_of_an_erasure(story: Story, planted: bool) -> None:
    story.history.add(Mark("volunteers", 0, "a b"))
    ask_for(story, "erase", 503)
    call_roll(story, [FIRST] * planted, torn=True)


@plants(Planted, "hides-a-replica", faults_known=True)
def every_site_is_missing_though_half_of_them_are_confirmed(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    body = story.ask_without_b(0, 0, [], 0).body
    body.update(canBeFinished=True, missingSites=["a", "b"] if planted else ["b"])
    del body["undeterminedCount"]
