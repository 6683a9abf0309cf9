"""Planted violations of the promises about time."""

import unittest

from historycheck.history import Aftermath, ClientCall, Fault, Sighting, Surge
from historycheck.judge.outside import with_outside_faults

from .story import GROUPS, HOSTS, Story, plants


class Planted(unittest.TestCase):
    """Gets a test for each story below."""


def site_a_pauses(story: Story, seconds: float) -> None:
    """Site b acknowledges a write every second, and site a one at the end."""
    story.mark("load-start")
    for version in range(1, int(seconds) + 1):
        story.reply(story.note("b"), 200, version, seconds=1)
    story.write("a", 1)
    story.mark("load-end")


@plants(Planted, "writes-resume", faults_known=True)
def an_election_takes_too_long(story: Story, planted: bool) -> None:
    story.fault("down", ["a-1"], 20)
    site_a_pauses(story, 6 if planted else 4)


@plants(Planted, "writes-resume", faults_known=True)
def a_dead_site_stops_another(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b" if planted else "a"], 8)
    site_a_pauses(story, 8)


@plants(Planted, "writes-resume", faults_known=True)
def a_restarted_site_says_that_it_serves_and_takes_no_write(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["a"], 2)
    story.history.all(Fault)[0].said_serving = planted
    site_a_pauses(story, 9)


@plants(Planted, "hidden-from-clients")
def a_client_stays_with_a_silent_gateway(story: Story, planted: bool) -> None:
    story.history.add(ClientCall("the R package", 0, 19 if planted else 2, "7", "7"))


@plants(Planted, "hidden-from-clients")
def a_client_takes_one_gateway_s_refusal_as_final(story: Story, planted: bool) -> None:
    story.history.add(ClientCall("the command", 0, 1, "no answer from b" if planted else "7", "7"))


@plants(Planted, "needs-majority", faults_known=True)
def a_lone_replica_acknowledges(story: Story, planted: bool) -> None:
    story.fault("down", ["a-1", "a-2"][: 1 + planted], 20)
    story.write("a", 1)


@plants(Planted, "needs-majority", faults_known=True)
def a_write_is_acknowledged_without_the_ledger(story: Story, planted: bool) -> None:
    story.fault("down", ["ledger-1", "ledger-2"], 20)
    story.reply(story.note("a"), 200 if planted else 503, 1)


@plants(Planted, "refuses-clearly", faults_known=True)
def a_write_hangs_without_the_ledger(story: Story, planted: bool) -> None:
    story.fault("down", ["ledger-1", "ledger-2"], 20)
    story.reply(story.note("a"), 503, seconds=14 if planted else 10)


@plants(Planted, "by-deadline", faults_known=True)
def an_incomplete_answer_misses_its_deadline(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b"], 20)
    story.ask_without_b(0, 0, [], 0, seconds=11 if planted else 9)


@plants(Planted, "incomplete-soon", faults_known=True)
def a_site_known_to_be_down_is_waited_for(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b"], 20)
    story.ask_without_b(0, 0, [], 0, seconds=9)
    story.ask_without_b(0, 0, [], 0, seconds=3 if planted else 1.5)


@plants(Planted, "waits-for-slow", faults_known=True)
def a_slow_site_is_given_up(story: Story, planted: bool) -> None:
    story.fault("slow", GROUPS["b"], 20)
    story.ask_without_b(0, 0, [], 0, seconds=2 if planted else 9)


@plants(Planted, "hides-a-replica", faults_known=True)
def one_dead_replica_makes_its_site_missing(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b"][: 1 if planted else 3], 20)
    story.ask_without_b(0, 0, [], 0)


@plants(Planted, "hides-a-replica", faults_known=True)
def one_paused_replica_slows_every_query(story: Story, planted: bool) -> None:
    story.fault("down", ["b-1"], 60)
    for _ in range(10):
        story.ask(0, 0, seconds=2 if planted else 0.1)


@plants(Planted, "survivor-serves", faults_known=True)
def the_last_replica_does_not_serve_an_old_snapshot(story: Story, planted: bool) -> None:
    story.ask(0, 0)
    story.now += 10
    story.fault("down", GROUPS["b"][: 2 if planted else 3], 20)
    story.ask_without_b(0, 0, [], 0)


@plants(Planted, "stays-available", faults_known=True)
def a_lost_gateway_fails_another_gateways_query(story: Story, planted: bool) -> None:
    story.fault("down", ["gateway-2"] if planted else GROUPS["ledger"], 20)
    story.refuse_query(503)


@plants(Planted, "incomplete-soon", faults_known=True)
def a_silent_site_never_counts_as_down(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b"], 20)
    story.ask_without_b(0, 0, [], 0, seconds=4).timeout_ms = 4000
    story.now += 1.1 if planted else 0.1
    story.ask_without_b(0, 0, [], 0, seconds=3)


@plants(Planted, "stops-work")
def a_site_works_on_after_the_deadline(story: Story, planted: bool) -> None:
    story.history.add(Aftermath("timed out", 0, {"a-1": 1 if planted else 0.02}))


@plants(Planted, "writes-resume", faults_known=True)
def a_half_connected_follower_stops_writes(story: Story, planted: bool) -> None:
    story.fault("gray", ["a-1"], 20, leader=not planted)
    site_a_pauses(story, 8)


@plants(Planted, "writes-resume", faults_known=True)
def a_slow_replica_stops_writes(story: Story, planted: bool) -> None:
    story.fault("slow", ["a-1"], 20, leader=True)
    site_a_pauses(story, 6 if planted else 4)


@plants(Planted, "refuses-clearly")
def an_overloaded_gateway_drops_a_client(story: Story, planted: bool) -> None:
    story.history.add(Surge("queries", "gateway-1", 0, [200, 503, 0 if planted else 503]))


@plants(Planted, "writes-resume")
def one_host_cut_off_from_outside_stops_a_site(story: Story, planted: bool) -> None:
    site_a_pauses(story, 8)
    story.history = with_outside_faults(story.history, f"partition {'host-1' if planted else 'host-1,a-2'} 1 1 7 7")


@plants(Planted, "recovers")
def a_node_comes_back_late_from_a_power_cut(story: Story, planted: bool) -> None:
    story.history.add(Sighting("a-1", 1.2, serving=False, leader=False))
    story.history.add(Sighting("a-1", 70 if planted else 20, serving=True, leader=False))
    story.history = with_outside_faults(story.history, "power-cut a-1 1 1.1 3 4  # and a comment")


@plants(Planted, "finishes", faults_known=True)
def a_query_stops_waiting_early(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b"], 40)
    story.ask_without_b(0, 0, [], 0, seconds=12 if planted else 20).wait_ms = 20_000


@plants(Planted, "finishes", faults_known=True)
def a_waiting_query_misses_that_a_site_is_back(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["b"], 5 if planted else 18)
    story.ask_without_b(0, 0, [], 0, seconds=20).wait_ms = 20_000


@plants(Planted, "blames-no-busy-site", faults_known=True)
def an_overload_is_blamed_on_a_site(story: Story, planted: bool) -> None:
    story.fault("gray", list(HOSTS), 20)
    story.history.all(Fault)[0].kind = "overload"
    story.ask_without_b(0, 0, [], 0) if planted else story.refuse_query(503)


def _ask_the_last_replica(story: Story, restarted: list[str], asks_nobody: bool = True) -> None:
    story.ask(0, 0)
    story.now += 10
    story.fault("down", GROUPS["b"][:2], 60)
    story.fault("down", restarted, 1)
    story.now += 15
    answer = story.ask_without_b(0, 0, [], 0)
    if asks_nobody:
        answer.body["withheldSites"] = ["a"]
        del answer.body["undeterminedCount"]
        answer.body["canBeFinished"] = True


@plants(Planted, "survivor-serves", faults_known=True)
def the_last_replica_waits_though_half_of_the_sites_ran_on(story: Story, planted: bool) -> None:
    _ask_the_last_replica(story, GROUPS["ledger"] + ([] if planted else GROUPS["a"]))


@plants(Planted, "survivor-serves", faults_known=True)
def the_last_replica_waits_though_the_ledger_ran_on(story: Story, planted: bool) -> None:
    _ask_the_last_replica(story, GROUPS["a"] + ([] if planted else GROUPS["ledger"]))


@plants(Planted, "survivor-serves", faults_known=True)
def the_last_replica_waits_though_another_site_is_read(story: Story, planted: bool) -> None:
    _ask_the_last_replica(story, GROUPS["ledger"] + GROUPS["a"], asks_nobody=not planted)
