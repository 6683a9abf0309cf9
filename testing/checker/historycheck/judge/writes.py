"""What became of each write: saved for good, refused whole, or applied with all the other parts of its correction."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import permutations
from math import inf

from ..history import Event, Finding, History, UnnamedExport, Withdrawal
from .eras import is_leaving
from .visibility import Fate, Visibility


def check_writes(history: History, seen: Visibility) -> Iterator[Finding]:
    withdrawals: dict[str | None, list[Withdrawal]] = defaultdict(list)
    for withdrawal in history.all(Withdrawal):
        withdrawals[withdrawal.correction].append(withdrawal)
    rivals = _rivals(seen)
    retired, final = history.act("retire-site"), history.time_of("final")
    corrections: dict[str, list[Fate]] = defaultdict(list)
    for fate in seen.fates.values():
        withdrawn_from = min((each.start for each in withdrawals[fate.write.correction]), default=inf)
        retired_from = (
            retired.start if retired and retired.site in (fate.write.site, *fate.write.correction_sites) else inf
        )
        yield from _check_fate(fate)
        yield from _check_conflicts(fate, rivals[fate.write.number], min(withdrawn_from, retired_from), retired_from)
        if fate.write.correction:
            corrections[fate.write.correction].append(fate)
    for name, parts in corrections.items():
        torn = _lost_a_part(history, parts)
        if not torn:
            yield from _check_all_or_none(name, parts, seen)
        stranded = torn or is_leaving(history, parts[0].write.correction_sites, inf)
        yield from _check_outcome(name, parts, withdrawals[name], None if stranded else final)


def check_unnamed_exports(history: History, seen: Visibility) -> Iterator[Finding]:
    """They hold every acknowledged write, but for parts that the site has not settled and a source's earlier loads."""
    for export in history.all(UnnamedExport):
        ids = set(export.ids)
        plain = [fate for fate in seen.by_site[export.site] if not fate.write.correction and not fate.write.source]
        due = [fate for fate in plain if fate.acknowledged < export.start]
        if lacking := [str(fate) for fate in due if fate.write.events[-1].id not in ids]:
            detail = f"an export by {export.node} lacks {len(lacking)} acknowledged writes: {lacking[:3]}"
            yield Finding("copies-whole", export.start, detail)
        if refused := [str(fate) for fate in plain if fate.refused and fate.write.events[-1].id in ids]:
            yield Finding("refused-whole", export.start, f"an export by {export.node} has {refused[:3]}")


def _lost_a_part(history: History, parts: list[Fate]) -> bool:
    """True after an accepted loss, if the restored site's part may have been made durable after the backup."""
    loss, backup = history.act("accept-loss"), history.act("backup")
    if not loss or not backup or history.time_of("final") is None:
        return False
    return any(
        part.write.site == loss.site and part.write.sent < loss.end and part.first_answered(200, 202) > backup.start
        for part in parts
    )


def _check_fate(fate: Fate) -> Iterator[Finding]:
    if fate.absent_at >= fate.present_at:
        yield Finding(
            "saved" if fate.acknowledged < inf else "version-fixes-contents",
            fate.write.sent,
            f"{fate} is in version {fate.present_at} ({fate.present_because}) "
            f"but not in {fate.absent_at} ({fate.absent_because})",
        )
    if fate.refused and fate.present_at < inf:
        yield Finding("refused-whole", fate.write.sent, f"{fate} was refused, yet is in version {fate.present_at}")


def _rivals(seen: Visibility) -> dict[int, list[Fate]]:
    """For each write, those that give one of its ids and revisions other content."""
    claims: dict[tuple[str, int], list[tuple[Event, Fate]]] = defaultdict(list)
    for fate in seen.fates.values():
        for event in fate.write.events if not fate.write.source else []:
            claims[event.id, event.revision].append((event, fate))
    rivals: dict[int, list[Fate]] = defaultdict(list)
    for claimants in claims.values():
        for (event, fate), (other_event, other) in permutations(claimants, 2):
            if event != other_event:
                rivals[fate.write.number].append(other)
    return rivals


def _check_conflicts(fate: Fate, rivals: list[Fate], withdrawn_from: float, retired_from: float) -> Iterator[Finding]:
    for rival in rivals:
        if fate.present_at <= rival.present_at < inf:
            yield Finding("conflicts", rival.write.sent, f"{fate} and {rival} conflict, and both were applied")
        if fate.first_answered(202) < rival.write.sent and rival.acknowledged < withdrawn_from:
            yield Finding("conflicts", rival.acknowledged, f"{rival} took an id that waiting {fate} had reserved")
    for attempt in fate.attempts:
        if attempt.status != 409:
            continue
        if fate.acknowledged < attempt.start and attempt.end < retired_from:
            yield Finding("retries-harmless", attempt.end, f"a repeat of acknowledged {fate} got {attempt.body}")
        elif attempt.end < withdrawn_from and not any(rival.write.sent < attempt.end for rival in rivals):
            yield Finding("conflicts", attempt.end, f"{fate} conflicts with nothing, but got {attempt.body}")


def _check_all_or_none(name: str, parts: list[Fate], seen: Visibility) -> Iterator[Finding]:
    if all(part.present_at == inf for part in parts):
        return
    if len(parts) < len(parts[0].write.correction_sites):
        yield Finding("corrections-atomic", parts[0].write.sent, f"{name} took effect though a part was never sent")
    for snapshot in seen.snapshots.values():
        named = [(part, snapshot.versions[part.write.site]) for part in parts if part.write.site in snapshot.versions]
        held = [part for part, version in named if part.present_at <= version]
        lacking = [part for part, version in named if part.absent_at >= version and part.present_at > version]
        if held and lacking:
            detail = f"snapshot {snapshot.id} holds {held[0]} of {name} without {lacking[0]}"
            yield Finding("corrections-atomic", snapshot.first_seen, detail)
            return


def _check_outcome(
    name: str, parts: list[Fate], withdrawals: list[Withdrawal], final: float | None
) -> Iterator[Finding]:
    in_effect = any(part.present_at < inf for part in parts)
    for withdrawal in withdrawals:
        if withdrawal.status == 200 and in_effect:
            yield Finding("withdrawal", withdrawal.end, f"{name} was withdrawn, yet took effect")
        if withdrawal.status == 409 and not in_effect and final:
            yield Finding("withdrawal", withdrawal.end, f"{name} never took effect, yet could not be withdrawn")
    durable = [part.first_answered(200, 202) for part in parts]
    complete = len(parts) == len(parts[0].write.correction_sites) and max(durable) < inf
    if final and complete and not withdrawals and not in_effect:
        yield Finding("corrections-take-effect", max(durable), f"all parts of {name} are durable, to no effect")
