"""Planted violations around a loss of the ledger, which excuses little, and a slip, which excuses nothing."""

import unittest

from historycheck.history import NO_ANSWER, Act, Answer, AuditTrail, Command, Fault, LedgerLoss, TokenUse, UnnamedExport

from .story import GROUPS, Story, event, plants

A1, B1 = event("e1", 1, "A", 0), event("e2", 1, "B", 5)
EPOCH = 1 << 40


class Planted(unittest.TestCase):
    """Gets a test for each story below."""


def lose_ledger(story: Story, rebuilt: bool = True, b_is_silent: bool = False) -> None:
    """The loss lasts 20 s. The story goes on within it: after the rebuild, or with none yet."""
    start = story.now + 0.0001
    silent = {"b": start + 15} if b_is_silent else {}
    story.history.add(LedgerLoss(start, start, start + 20, start + 1 if rebuilt else None, silent))
    story.now += 2


@plants(Planted, "copies-whole")
def an_export_without_the_ledger_lacks_a_write(story: Story, planted: bool) -> None:
    write = story.write("a", 1, A1)
    story.history.add(UnnamedExport("a-1", "a", story.now + 1, [] if planted else [each.id for each in write.events]))


@plants(Planted, "refused-whole")
def an_export_without_the_ledger_has_a_refused_write(story: Story, planted: bool) -> None:
    story.write("a", 1, A1)
    rival = story.reply(story.note("a", A1._replace(time=A1.time + 1)), 409)
    story.history.add(UnnamedExport("a-1", "a", 0, [rival.events[-1].id] * planted))


@plants(Planted, "saved")
def accepting_a_loss_after_a_slip_drops_a_write(story: Story, planted: bool) -> None:
    write = story.write("a", 1, A1)
    story.history.add(Command(["accept-loss", "--site", "a"], story.now, story.now, 0, "Site a is at version 2"))
    story.census(2, 0, *[] if planted else [write])


@plants(Planted, "fresh")
def a_restored_ledger_gives_a_complete_answer_from_the_past(story: Story, planted: bool) -> None:
    story.ask(0, 0)
    story.write("b", 1, A1, B1)
    lose_ledger(story, rebuilt=False)
    story.ask(0, 0) if planted else story.ask_without_b(0, 0, [], 0)


@plants(Planted, "write-order")
def a_snapshot_without_a_forgotten_write_shows_that_site(story: Story, planted: bool) -> None:
    story.ask(0, 0)
    story.write("b", 1, B1)
    lose_ledger(story, rebuilt=False)
    story.write("a", 1, A1)
    del story.ask_without_b(1, 0, [], 1).body["undeterminedCount"]
    if planted:
        story.ask(1, 0, again=True)


@plants(Planted, "write-order")
def or_it_gives_a_bound_for_that_site(story: Story, planted: bool) -> None:
    story.ask(0, 0)
    story.write("b", 1, B1)
    lose_ledger(story, rebuilt=False)
    story.write("a", 1, A1)
    story.ask_without_b(1, 0, [], 1).body.pop("" if planted else "undeterminedCount", None)


@plants(Planted, "write-order")
def a_missing_site_lacks_a_write_from_after_the_loss(story: Story, planted: bool) -> None:
    story.ask(0, 0)
    story.history.add(LedgerLoss(1, 1, 20))
    story.now += 2 * planted
    story.write("b", 1, B1)
    story.now += 2
    story.write("a", 1, A1)
    del story.ask_without_b(1, 0, [], 1).body["undeterminedCount"]


@plants(Planted, "exact")
def a_new_ledger_leaves_out_the_patients_that_it_does_not_know(story: Story, planted: bool) -> None:
    story.write("a", 1, A1, B1)
    lose_ledger(story)
    story.ask(EPOCH, EPOCH, *[] if planted else [1])


@plants(Planted, "versions-grow")
def a_rebuilt_ledger_counts_from_the_start(story: Story, planted: bool) -> None:
    story.ask(4, 4)
    lose_ledger(story)
    story.ask_without_b(4, 3 if planted else EPOCH, [], 0)


@plants(Planted, "corrections-atomic")
def a_rebuild_shows_half_a_correction(story: Story, planted: bool) -> None:
    waiting = story.reply(story.note("b", B1, correction="c"), 202)
    released = story.reply(story.note("a", A1, correction="c"), 200, 1)
    lose_ledger(story)
    story.census(EPOCH, EPOCH, released, *[] if planted else [waiting])


@plants(Planted, "withdrawal")
def a_rebuild_forgets_a_withdrawal(story: Story, planted: bool) -> None:
    early = story.reply(story.note("b", B1, correction="c"), 202)
    story.withdraw("c", 200)
    lose_ledger(story)
    late = story.reply(story.note("a", A1, correction="c"), 200 if planted else 409, EPOCH)
    story.census(EPOCH, EPOCH, *[early, late] * planted)


@plants(Planted, "revocation")
def a_loss_revives_a_token(story: Story, planted: bool) -> None:
    lose_ledger(story, rebuilt=False)
    story.history.add(TokenUse("a-1", story.now, story.now, 200 if planted else 401, {}, revoked=True))


@plants(Planted, "exact")
def an_old_id_gives_another_cohort(story: Story, planted: bool) -> None:
    story.write("a", 1, A1, B1)
    story.ask(1, 0, 1)
    lose_ledger(story)
    story.ask(1, 0, again=True) if planted else story.refuse_query(404, "1.0")


@plants(Planted, "snapshots-last")
def a_snapshot_from_after_the_loss_is_refused(story: Story, planted: bool) -> None:
    story.ask(1, 1)
    lose_ledger(story)
    story.now += 20
    story.ask(EPOCH, EPOCH)
    story.refuse_query(410, f"{EPOCH}.{EPOCH}" if planted else "1.1")


@plants(Planted, "incomplete-bounds")
def a_site_not_heard_from_has_an_upper_bound(story: Story, planted: bool) -> None:
    lose_ledger(story, b_is_silent=True)
    story.ask_without_b(EPOCH, EPOCH, [], 0).body.pop("" if planted else "undeterminedCount", None)


@plants(Planted, "incomplete-bounds")
def so_has_one_before_anyone_knows_of_the_loss(story: Story, planted: bool) -> None:
    lose_ledger(story, rebuilt=False, b_is_silent=True)
    story.ask_without_b(0, 0, [], 0).body.pop("" if planted else "undeterminedCount", None)


@plants(Planted, "incomplete-bounds")
def a_part_seems_to_wait_though_the_silent_site_completed_it(story: Story, planted: bool) -> None:
    story.history.add(LedgerLoss(0, 1, 20, None, {"b": 15}))
    story.census(0, 0)
    story.reply(story.note("a", A1, correction="c"), 202)
    story.reply(story.note("b", B1, correction="c"), 200, 1)
    story.now += 2
    body = story.ask_without_b(0, 0, [], 0).body
    body["missingSites"] = ["b"] if planted else ["a", "b"]
    del body["undeterminedCount"]


@plants(Planted, "incomplete-tight", faults_known=True)
def a_site_that_has_met_the_restarted_ledger_has_no_upper_bound(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.now += 10 if planted else 0
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    body = story.ask_without_b(0, 0, [], 0).body
    body["canBeFinished"] = True
    del body["undeterminedCount"]


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_with_no_open_correction_is_missing_with_an_unconfirmed_one(story: Story, planted: bool) -> None:
    story.census(0, 0)
    story.reply(story.note("a", A1, correction="c"), 202)
    if planted:
        story.withdraw("c", 200)
    story.fault("down", GROUPS["ledger"], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    body = story.ask_without_b(0, 1, [], 0).body
    body.update(canBeFinished=True, missingSites=["a", "b"])
    del body["undeterminedCount"]


@plants(Planted, "hides-a-replica", faults_known=True)
def so_is_one_whose_part_was_refused(story: Story, planted: bool) -> None:
    story.write("a", 1, A1)
    story.reply(story.note("a", A1._replace(time=A1.time + planted), correction="c"), 409 if planted else 202)
    story.fault("down", GROUPS["ledger"], 1)
    _ask_with_no_bound(story, version=1).body["missingSites"] = ["a", "b"]


def _ask_with_no_bound(story: Story, version: int = 0) -> Answer:
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    answer = story.ask_without_b(version, 0, [], 0)
    answer.body["canBeFinished"] = True
    del answer.body["undeterminedCount"]
    return answer


@plants(Planted, "incomplete-tight", faults_known=True)
def there_is_no_upper_bound_after_a_mere_pause(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1, kind="pause" if planted else "kill")
    _ask_with_no_bound(story)


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_is_withheld_after_a_mere_partition(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1, kind="partition" if planted else "power-cut")
    story.fault("down", GROUPS["a"], 1)
    _ask_with_no_bound(story).body["withheldSites"] = ["a"]


@plants(Planted, "stays-available", faults_known=True)
def issued_tokens_are_refused_though_no_ledger_node_restarted(story: Story, planted: bool) -> None:
    story.fault("down", ["ledger-1"], 1, kind="pause")
    story.fault("gray", ["ledger-2"], 1, kind="full-disk" if planted else "live-corruption")
    story.fault("down", GROUPS["a"] + GROUPS["b"], 30)
    story.now += 15
    story.refuse_query(503)
    story.history.all(Answer)[-1].body["error"] = "the ledger has restarted, and trusts issued tokens once…"


@plants(Planted, "incomplete-tight", faults_known=True)
def a_snapshot_from_before_the_restart_has_no_upper_bound(story: Story, planted: bool) -> None:
    story.ask(1 if planted else 0, 0)
    story.fault("down", GROUPS["ledger"], 1)
    _ask_with_no_bound(story, version=1)


@plants(Planted, "snapshots-ordered")
def a_retired_site_is_back_though_the_ledger_lost_nothing(story: Story, planted: bool) -> None:
    story.history.add(Act("retire-site", 0, 10, site="b"))
    del story.ask(1, 1).body["snapshot"]["versions"]["b"]
    if not planted:
        lose_ledger(story)
    story.ask_without_b(EPOCH, EPOCH, [], 0)


@plants(Planted, "audited", faults_known=True)
def the_trail_blames_a_gap_on_a_restart_that_was_a_pause(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1, kind="pause" if planted else "kill")
    story.history.add(AuditTrail(20, [(1, "query", "0.0"), (1000, "ledger-restarted", "")]))


@plants(Planted, "incomplete-tight", faults_known=True)
def one_dead_replica_keeps_a_site_unconfirmed_whose_others_ran_on(story: Story, planted: bool) -> None:
    story.fault("down", ["b-1"], 60)
    story.fault("down", GROUPS["ledger"] + ([] if planted else ["b-2"]), 1)
    story.now += 15
    _ask_with_no_bound(story)


def _demand_consent(story: Story) -> None:
    story.history.add(Command(["accept-loss", "--site", "b"], story.now, story.now + 1, 2, "give --lose-withdrawals"))


@plants(Planted, "needless-consent", faults_known=True)
def consent_is_demanded_though_half_kept_running(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"] + GROUPS["a"][: 1 if planted else 2], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    _demand_consent(story)


@plants(Planted, "needless-consent", faults_known=True)
def so_it_is_after_a_loss_of_the_ledger(story: Story, planted: bool) -> None:
    story.fault("gray", GROUPS["ledger"] + GROUPS["a"] + GROUPS["b"], 20)
    lose_ledger(story)
    story.history.all(LedgerLoss)[0].kept_running = ["a"] * planted
    _demand_consent(story)


def _withhold_site_a(story: Story) -> None:
    body = story.ask_without_b(0, 0, [], 0).body
    body.update(canBeFinished=True, missingSites=["b"], withheldSites=["a"])
    del body["undeterminedCount"]


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_is_withheld_though_half_kept_running(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"] + GROUPS["a"][: 1 if planted else 2], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    _withhold_site_a(story)


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_is_withheld_though_half_restarted_only_later(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.fault("down", GROUPS["b"], 60)
    story.now += 15 if planted else 0
    story.fault("down", GROUPS["a"], 1)
    story.now += 15
    _withhold_site_a(story)


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_is_withheld_though_half_are_up(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.fault("down", GROUPS["b"] + ([] if planted else GROUPS["a"][:2]), 30)
    story.now += 15
    _withhold_site_a(story)


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_is_withheld_just_after_a_restart_though_none_was_down(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.now += 6.5 if planted else 5.5
    _withhold_site_a(story)


def _ask_in_doubt(story: Story) -> Answer:
    story.fault("down", GROUPS["ledger"] + GROUPS["a"], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    _withhold_site_a(story)
    return story.history.all(Answer)[-1]


@plants(Planted, "hides-a-replica", faults_known=True)
def a_site_that_is_back_is_called_missing_with_a_silent_one(story: Story, planted: bool) -> None:
    body = _ask_in_doubt(story).body
    if planted:
        body["missingSites"] += body.pop("withheldSites")


@plants(Planted, "incomplete-says-so", faults_known=True)
def a_site_is_both_missing_and_withheld(story: Story, planted: bool) -> None:
    _ask_in_doubt(story).body["withheldSites"] += ["b"] * planted


@plants(Planted, "incomplete-bounds", faults_known=True)
def an_answer_that_asked_no_site_has_an_upper_bound(story: Story, planted: bool) -> None:
    _ask_in_doubt(story).body.update({"undeterminedCount": 0} if planted else {})


@plants(Planted, "incomplete-says-so", faults_known=True)
def a_dead_site_is_called_withheld(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["a"], 30 if planted else 1)
    _ask_in_doubt(story)


@plants(Planted, "stays-available", faults_known=True)
def issued_tokens_are_refused_though_half_of_the_sites_are_up(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"], 1)
    story.fault("down", GROUPS["b"] + ([] if planted else GROUPS["a"]), 30)
    story.now += 15
    story.refuse_query(503)
    story.history.all(Answer)[-1].body["error"] = "the ledger has restarted, and trusts issued tokens once…"


@plants(Planted, "stays-available", faults_known=True)
def issued_tokens_are_refused_though_most_ledger_nodes_ran_on(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"][: 1 if planted else 2], 1)
    story.fault("down", GROUPS["a"] + GROUPS["b"], 30)
    story.now += 15
    story.refuse_query(503)
    story.history.all(Answer)[-1].body["error"] = "the ledger has restarted, and trusts issued tokens once…"


@plants(Planted, "incomplete-tight", faults_known=True)
def there_is_no_upper_bound_though_most_ledger_nodes_ran_on(story: Story, planted: bool) -> None:
    story.fault("down", GROUPS["ledger"][: 1 if planted else 2], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    body = story.ask_without_b(0, 0, [], 0).body
    body["canBeFinished"] = True
    del body["undeterminedCount"]


@plants(Planted, "finishes")
def an_answer_cannot_be_finished_though_nothing_was_lost(story: Story, planted: bool) -> None:
    story.ask_without_b(0, 0, [], 0).body["canBeFinished"] = not planted


def give_up(story: Story, ledger_nodes: int = 3, write_under_way: bool = True) -> None:
    """The ledger and b stop, and a snapshot from before b's return turns out to be beyond finishing."""
    if write_under_way:
        story.reply(story.note("b"), NO_ANSWER)
    story.fault("down", GROUPS["ledger"][:ledger_nodes], 1)
    story.fault("down", GROUPS["b"], 30)
    story.now += 15
    story.ask_without_b(0, 0, [], 0).body["canBeFinished"] = False


@plants(Planted, "finishes")
def an_answer_cannot_be_finished_though_the_ledger_ran_on(story: Story, planted: bool) -> None:
    give_up(story, ledger_nodes=1 if planted else 3)


@plants(Planted, "finishes")
def an_answer_cannot_be_finished_though_its_site_cannot_have_been_ahead(story: Story, planted: bool) -> None:
    give_up(story, write_under_way=not planted)


@plants(Planted, "finishes")
def a_write_that_was_sent_after_a_snapshot_voids_it(story: Story, planted: bool) -> None:
    give_up(story, write_under_way=not planted)
    story.history.all(Answer)[0].body["canBeFinished"] = True
    story.now += 16
    story.reply(story.note("b"), NO_ANSWER)
    ask_again_without_b(story)


@plants(Planted, "finishes")
def a_site_leaves_a_snapshot_that_it_has_served(story: Story, planted: bool) -> None:
    give_up(story)
    story.now += 30
    ask_again_without_b(story).body["missingSites"] += ["a"] * planted


def ask_again_without_b(story: Story) -> Answer:
    again = story.ask_without_b(0, 0, [], 0)
    again.body["canBeFinished"], again.asked_snapshot = False, again.body["snapshot"]["id"]
    return again


@plants(Planted, "finishes")
def a_new_query_gets_a_snapshot_that_was_given_up(story: Story, planted: bool) -> None:
    give_up(story)
    again = story.ask_without_b(0, 0, [], 0)
    again.body["canBeFinished"] = False
    again.asked_snapshot = None if planted else again.body["snapshot"]["id"]


@plants(Planted, "finishes")
def a_snapshot_that_was_given_up_is_finished_after_all(story: Story, planted: bool) -> None:
    give_up(story)
    if planted:
        story.ask(0, 0, again=True)


@plants(Planted, "finishes", faults_known=True)
def a_wait_ends_early_on_a_snapshot_that_is_given_up_only_later(story: Story, planted: bool) -> None:
    give_up(story)
    waiting = story.ask_without_b(0, 0, [], 0, seconds=0.01 if planted else 5)
    waiting.body["canBeFinished"], waiting.wait_ms = True, 5000
    story.history.all(Answer)[0].end = story.now + 1


@plants(Planted, "incomplete-says-so")
def an_answer_with_a_lost_site_can_be_finished(story: Story, planted: bool) -> None:
    story.ask_without_b(0, 0, [], 0).body.update(lostSites=["b"], canBeFinished=planted)


@plants(Planted, "incomplete-bounds")
def a_member_is_certain_whom_the_unheard_site_undoes(story: Story, planted: bool) -> None:
    story.write("a", 1, A1)
    story.write("b", 1, B1)
    lose_ledger(story, b_is_silent=True)
    a_not_b = {"op": "and", "of": [{"op": "code", "code": each.code} for each in (A1, B1)], "negated": [False, True]}
    story.ask_without_b(EPOCH, EPOCH, [1] * planted, 0, a_not_b).body.pop("undeterminedCount")


@plants(Planted, "incomplete-tight")
def there_is_no_upper_bound_though_nothing_was_lost(story: Story, planted: bool) -> None:
    story.ask_without_b(0, 0, [], 0).body.pop("undeterminedCount" if planted else "", None)


@plants(Planted, "audit-gap")
def a_shortened_trail_shows_no_gap(story: Story, planted: bool) -> None:
    story.ask(0, 0)
    lose_ledger(story)
    story.history.add(AuditTrail(story.now, *([[]] if planted else [[(EPOCH, "rebuild-ledger", "")], ["first"]])))


@plants(Planted, "audit-gap")
def a_second_loss_hides_behind_the_first_gap(story: Story, planted: bool) -> None:
    for gaps in (["first"], ["first"] if planted else ["first", "second"]):
        story.now += 30
        story.ask(0, 0)
        lose_ledger(story)
        story.history.add(AuditTrail(story.now, [(EPOCH, "rebuild-ledger", "")], gaps))


@plants(Planted, "audited")
def a_loss_is_blamed_for_a_later_query(story: Story, planted: bool) -> None:
    lose_ledger(story)
    story.now += 20
    story.ask(0, 0)
    entries = [(EPOCH, "rebuild-ledger", ""), (EPOCH + 1, "query", "other" if planted else "0.0")]
    story.history.add(AuditTrail(story.now + 1, entries, ["first"]))


@plants(Planted, "refuses-clearly")
def a_site_is_unknown_after_its_name_is_back(story: Story, planted: bool) -> None:
    story.history.add(Fault("edited-name", [], "gray", 0, 0, 5, 10, detail="b is called renamed"))
    story.now += 11 if planted else 9
    story.reply(story.note("a", A1, correction="c"), 400)


@plants(Planted, "refuses-clearly")
def a_write_that_names_no_misnamed_site_is_refused(story: Story, planted: bool) -> None:
    story.history.add(Fault("edited-name", [], "gray", 0, 0, 5, 10, detail="b is called renamed"))
    story.reply(story.note("a", A1, correction=None if planted else "c"), 400)


@plants(Planted, "one-process")
def a_second_process_runs_on_a_folder(story: Story, planted: bool) -> None:
    story.history.add(Command(["up", "a-1"], 0, 1, 0 if planted else 1, "", shares_a_folder=True))


@plants(Planted, "one-snapshot", faults_known=True)
def a_mistaken_name_stays_in_snapshots(story: Story, planted: bool) -> None:
    story.history.add(Fault("edited-name", [], "gray", 0, 0, 5, 10))
    story.now += 11 if planted else 9
    body = story.ask_without_b(0, 0, [], 0).body
    body["missingSites"], body["snapshot"]["versions"]["renamed"] = ["renamed"], 0
