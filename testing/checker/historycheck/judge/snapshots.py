"""Promise 2: snapshots name every site, form one chain, are fresh, respect the order of writes, and stay readable."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import accumulate, pairwise
from math import inf

from ..history import Act, Answer, Export, Finding, History, LedgerLoss, unread_sites
from .eras import IN_FLIGHT_SECONDS, awaits_rebuild, is_leaving, is_misnamed, may_be_forgotten, may_lack_a_site
from .visibility import Fate, Snapshot, Visibility


def check_snapshots(history: History, seen: Visibility) -> Iterator[Finding]:
    yield from _check_names(history, seen)
    yield from _check_reach(history, seen)
    yield from _check_vocabulary(history, seen)
    yield from _check_freshness(history, seen)
    yield from _check_write_order(history, seen)


def in_order(history: History, seen: Visibility) -> list[tuple[Snapshot, dict[str, int]]]:
    """Each snapshot with its position, in which a site not yet added is lowest and a retired one highest."""
    absent = {
        act.site: -1 if act.name == "add-site" else 1 << 62 for act in history.all(Act) if act.name.endswith("-site")
    }
    # The sites do not hold the vocabulary, so a loss of the ledger may take it.
    kept = not history.all(LedgerLoss)
    # A ledger that has forgotten a retirement names the site again, until that is repeated.
    back = [
        act.site
        for act in history.all(Act)
        if act.name == "retire-site" and may_be_forgotten(history, act.start, act.end)
    ]
    absent = {site: place for site, place in absent.items() if site not in back}

    def rank(entry: tuple[Snapshot, dict[str, int]]) -> tuple[float, ...]:
        snapshot, position = entry
        others = sum(version for site, version in position.items() if site not in back)
        return others, *(position.get(site, inf) for site in back), snapshot.first_seen

    placed = []
    for each in seen.snapshots.values():
        position = {**absent, **each.versions, "the vocabulary": each.vocabulary * kept}
        # A ledger that has lost everything knows of no site added or retired, and its snapshot is before all others.
        is_blank = not kept and not any(each.versions.values())
        placed.append((each, dict.fromkeys(position, -1) if is_blank else position))
    return sorted(placed, key=rank)


def _check_names(history: History, seen: Visibility) -> Iterator[Finding]:
    sites = set(history.header.sites)
    # An added site enters snapshots with its first report, which is no later than its first acknowledgment.
    in_use = history.time_of("site-in-use") or 0
    changes = [
        replace(act, end=max(act.end, in_use)) if act.name == "add-site" else act
        for act in history.all(Act)
        if act.name.endswith("-site")
    ]
    for read, name, versions in _reads(history):
        if isinstance(read, Answer) and not read.asked_snapshot:
            changing = {act.site for act in changes if act.start < read.end and read.start < act.end}
            # While cluster.yaml misnames a site, that name may be a missing site too.
            if is_misnamed(history, read):
                changing |= set(unread_sites(read)) - sites
            absent = {act.site for act in changes if (act.end < read.start) == (act.name == "retire-site")}
            if set(versions) - changing != sites - absent - changing:
                yield Finding("one-snapshot", read.end, f"{name} names the sites {versions}")
    for read, name, versions in _reads(history):
        known = seen.snapshots.get(name)
        if known and any(known.versions.get(site) != version for site, version in versions.items()):
            yield Finding("one-snapshot", read.end, f"{name} is {versions} at {read.node}, and was {known.versions}")
        if read.asked_snapshot not in (None, name):
            yield Finding("one-snapshot", read.end, f"{read.node} was asked for {read.asked_snapshot} and used {name}")


def _check_reach(history: History, seen: Visibility) -> Iterator[Finding]:
    expiry = history.act("expire")
    pinned = {act.snapshot for act in history.all(Act) if act.name == "pin"}
    reads: list[Answer | Export] = [*history.all(Answer), *history.all(Export)]
    for read in reads:
        expired = expiry and expiry.start < read.end and seen.made(read) < expiry.end + IN_FLIGHT_SECONDS
        if read.status == 410 and expired and read.asked_snapshot not in pinned:
            continue
        if may_lack_a_site(history, seen, read):
            continue
        if read.status in (404, 410) and not (isinstance(read, Export) and is_leaving(history, [read.site], read.end)):
            yield Finding(
                "snapshots-last", read.end, f"{read.node} on {read.asked_snapshot}: {read.status} {read.body}"
            )


def _check_vocabulary(history: History, seen: Visibility) -> Iterator[Finding]:
    loads = [act for act in history.all(Act) if act.name == "vocabulary"]
    for read, name, _ in _reads(history):
        if isinstance(read, Answer):
            version = read.body["snapshot"].get("vocabularyVersion", 0)
            if version != seen.snapshots[name].vocabulary:
                yield Finding("one-snapshot", read.end, f"{name} has had two vocabulary versions")
            later = [act for act in loads if act.end < read.start and (act.version or 0) > version]
            if not read.asked_snapshot and any(not may_be_forgotten(history, act.start, read.end) for act in later):
                yield Finding("fresh", read.start, f"{name} has the vocabulary {version}, which had been replaced")


def check_chain(history: History, seen: Visibility) -> Iterator[Finding]:
    """Versions only grow, even across an accepted loss or a rebuild of the ledger."""
    for (older, low), (newer, high) in pairwise(in_order(history, seen)):
        if any(version > high.get(site, inf) for site, version in low.items()):
            detail = f"neither of {older.id} {low} and {newer.id} {high} contains the other"
            yield Finding("snapshots-ordered", max(older.first_seen, newer.first_seen), detail)
    for read, name, versions in _newest_reads(history):
        for site, version in versions.items():
            if version < (before := seen.highest_seen(site, read.start)):
                yield Finding(
                    "versions-grow", read.start, f"{name} has {site} at {version}, which had been at {before}"
                )


def _check_freshness(history: History, seen: Visibility) -> Iterator[Finding]:
    newest_reads = list(_newest_reads(history))
    for site, fates in seen.by_site.items():
        acknowledged = sorted(fates, key=lambda fate: fate.acknowledged)
        times = [fate.acknowledged for fate in acknowledged]
        latest = _highest_so_far(acknowledged, lambda each: each.absent_at)
        for read, name, versions in newest_reads:
            earlier = bisect_left(times, read.start)
            if earlier and site in versions:
                fate = latest[earlier - 1]
                if fate.absent_at >= versions[site] < fate.present_at:
                    age = read.start - fate.acknowledged
                    yield Finding(
                        "fresh", read.start, f"{name} from {read.node} lacks {fate}, acknowledged {age:.3f} s before"
                    )


def _check_write_order(history: History, seen: Visibility) -> Iterator[Finding]:
    """Compares each snapshot's last-sent write with the first-acknowledged write that it lacks."""
    forgotten = _maybe_forgotten(history, seen)
    last_sent: dict[str, list[Fate]] = {name: [] for name in seen.snapshots}
    first_lacking: dict[str, list[Fate]] = {name: [] for name in seen.snapshots}
    for site, all_fates in seen.by_site.items():
        fates = [fate for fate in all_fates if fate.absent_at < fate.present_at]
        rising = sorted(fates, key=lambda fate: fate.present_at)
        held = _highest_so_far(rising, lambda each: each.write.sent)
        falling = sorted(fates, key=lambda fate: -fate.absent_at)
        lacking = _highest_so_far(falling, lambda each: -each.acknowledged)
        for name, snapshot in seen.snapshots.items():
            if (version := snapshot.versions.get(site)) is not None:
                if count := bisect_right(rising, float(version), key=lambda fate: fate.present_at):
                    last_sent[name].append(held[count - 1])
                count = bisect_right(falling, float(-version), key=lambda fate: -fate.absent_at)
                if lost_at := forgotten.get((name, site)):
                    first_lacking[name] += [fate for fate in falling[:count] if fate.write.sent > lost_at]
                elif count:
                    first_lacking[name].append(lacking[count - 1])
    for name, snapshot in seen.snapshots.items():
        for later in last_sent[name]:
            for earlier in first_lacking[name]:
                if earlier.acknowledged < later.write.sent:
                    detail = f"{name} holds {later} without {earlier}, which was acknowledged before that was sent"
                    yield Finding("write-order", snapshot.first_seen, detail)


def _maybe_forgotten(history: History, seen: Visibility) -> dict[tuple[str, str], float]:
    """When a snapshot's ledger had been lost, for each site of it that no reply showed or gave a bound for.

    That ledger cannot know what a silent site had acknowledged before, so it has to claim nothing about it.
    """
    claimed = {
        (name, site)
        for read, name, versions in _reads(history)
        for site in versions
        if site not in unread_sites(read) or "undeterminedCount" in read.body
    }
    return {
        (name, site): loss.applied
        for loss in history.all(LedgerLoss)
        for name, snapshot in seen.snapshots.items()
        for site in snapshot.versions
        if loss.applied < snapshot.made < (loss.rebuilt or loss.end) and (name, site) not in claimed
    }


def _highest_so_far(fates: list[Fate], key: Callable[[Fate], float]) -> list[Fate]:
    def higher(one: Fate, other: Fate) -> Fate:
        return max(one, other, key=key)

    return list(accumulate(fates, higher))


def _newest_reads(history: History) -> Iterator[tuple[Answer | Export, str, dict[str, int]]]:
    """A ledger that has lost entries cannot know a silent site's version, and must only call that site missing."""
    for read, name, versions in _reads(history):
        if not read.asked_snapshot:
            unknown = unread_sites(read) if awaits_rebuild(history, read.start, read.end) else []
            yield read, name, {site: version for site, version in versions.items() if site not in unknown}


def _reads(history: History) -> Iterator[tuple[Answer | Export, str, dict[str, int]]]:
    for answer in history.all(Answer):
        if "snapshot" in answer.body:
            yield answer, answer.body["snapshot"]["id"], answer.body["snapshot"]["versions"]
    for export in history.all(Export):
        if export.status == 200:
            yield export, export.body["snapshot"], {export.site: export.body["version"]}
