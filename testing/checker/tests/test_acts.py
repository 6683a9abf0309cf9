"""Planted violations around an admin's acts, which excuse some things and no others."""

import unittest

from historycheck.history import Write

from .story import GROUPS, NAMES, Story, event, plants


class Planted(unittest.TestCase):
    """Gets a test for each story below."""


@plants(Planted, "snapshots-last")
def a_pinned_snapshot_expires(story: Story, planted: bool) -> None:
    story.ask(1, 1)
    story.act("pin", snapshot="1.1" if planted else "0.0")
    story.act("expire")
    story.refuse_query(410, "1.1")


def two_vocabularies(story: Story) -> None:
    story.write("a", 1, event("e1", 1, "A", 0), event("e2", 2, "B", 0))
    for version, member in [(1, "A"), (2, "B")]:
        story.act("vocabulary", version=version, descendants={NAMES.code("G"): [NAMES.code(member)]})


@plants(Planted, "exact")
def an_old_snapshot_uses_the_new_vocabulary(story: Story, planted: bool) -> None:
    two_vocabularies(story)
    answer = story.ask(1, 0, 1 + planted, tree={"op": "under", "code": NAMES.code("G")}, again=True)
    answer.body["snapshot"]["vocabularyVersion"] = 1


@plants(Planted, "fresh")
def a_new_snapshot_names_a_replaced_vocabulary(story: Story, planted: bool) -> None:
    two_vocabularies(story)
    story.ask(1, 0).body["snapshot"]["vocabularyVersion"] = 2 - planted


@plants(Planted, "one-snapshot")
def a_retired_site_stays_in_new_snapshots(story: Story, planted: bool) -> None:
    story.act("retire-site", site="b")
    story.ask(1, 1).body["snapshot"]["versions"].pop("" if planted else "b", None)


@plants(Planted, "one-snapshot")
def an_added_site_is_left_out(story: Story, planted: bool) -> None:
    story.ask(0, 0).body["snapshot"]["versions"].pop("b")
    story.act("add-site", site="b")
    story.ask(1, 1).body["snapshot"]["versions"].pop("b" if planted else "", None)


def lose_a_write(story: Story) -> tuple[Write, Write]:
    kept = story.write("a", 1, event("e1", 1, "A", 0))
    story.act("backup", site="a")
    lost = story.write("a", 2, event("e2", 1, "B", 5))
    story.act("accept-loss", site="a", version=3)
    return kept, lost


@plants(Planted, "saved")
def a_backup_lacks_what_was_acknowledged_before_it(story: Story, planted: bool) -> None:
    kept, _ = lose_a_write(story)
    story.census(3, 0, *[] if planted else [kept])


@plants(Planted, "exact")
def a_lost_version_is_answered_from_the_backup(story: Story, planted: bool) -> None:
    lose_a_write(story)
    story.ask(2, 0, *[] if planted else [1], again=True)


@plants(Planted, "saved")
def a_lost_write_that_is_sent_again_is_ignored(story: Story, planted: bool) -> None:
    kept, lost = lose_a_write(story)
    story.reply(lost, 200, 4)
    story.census(4, 0, kept, *[] if planted else [lost])


def site_b_loses_version_two(story: Story) -> None:
    story.write("b", 1)
    story.act("backup", site="b")
    story.write("b", 2)
    story.act("accept-loss", site="b", version=3)


@plants(Planted, "incomplete-soon", faults_known=True)
def a_lost_version_is_waited_for(story: Story, planted: bool) -> None:
    site_b_loses_version_two(story)
    story.ask_without_b(0, 2, [], 0, seconds=3 if planted else 1.5).asked_snapshot = "0.2"


@plants(Planted, "incomplete-soon", faults_known=True)
def only_a_version_that_was_kept_shows_a_restored_site_to_be_down(story: Story, planted: bool) -> None:
    site_b_loses_version_two(story)
    story.fault("down", GROUPS["b"], 20)
    version = 1 if planted else 2
    story.ask_without_b(0, version, [], 0).asked_snapshot = f"0.{version}"
    story.ask_without_b(0, 1, [], 0, seconds=5).asked_snapshot = "0.1"


@plants(Planted, "needs-majority", faults_known=True)
def a_restored_site_acknowledges_before_its_loss_is_accepted(story: Story, planted: bool) -> None:
    story.fault("missing", ["a-1", "a-2", "a-3"], 20)
    story.reply(story.note("a"), 200 if planted else 503, 1)


@plants(Planted, "saved")
def a_write_after_the_loss_is_lost_too_under_an_old_version(story: Story, planted: bool) -> None:
    kept, _ = lose_a_write(story)
    later = story.write("a", 2 if planted else 3)
    story.census(3, 0, kept, *[] if planted else [later])
