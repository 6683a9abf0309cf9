"""Draws a run's faults from its seed: episodes of overlapping faults, with the cluster whole again between them."""

from dataclasses import dataclass, replace
from itertools import cycle, islice
from random import Random

from ..judge.pauses import PAUSE
from .faults import KINDS
from .hidden import AT_A_GATEWAY, AT_A_LEADER

EVERYBODY = "everybody"
ACT = "act"
"""The aim of something that an admin does, which is no fault."""


@dataclass
class Planned:
    kind: str
    group: str
    aim: str
    """`leader`, `follower`, `first`, `majority` (with leader), `all`, `half`, `outdated` or, in a sequel, `same`."""
    delay_seconds: float
    hold_seconds: float
    seed: int
    sequel: "Planned | None" = None
    """Strikes the same group while this fault's victim is catching up."""


def draw(seed: int, sites: list[str], faults: int, kinds: list[str] | None = None) -> list[list[Planned]]:
    random = Random(seed)
    episodes: list[list[Planned]] = []
    while sum(1 + bool(planned.sequel) for episode in episodes for planned in episode) < faults:
        roll = random.random()
        if roll < 0.15 and not kinds:
            kind, aim = random.choice([("power-cut", "all"), ("partition", "half"), ("overload", "all")])
            episodes.append([Planned(kind, EVERYBODY, aim, 0, random.uniform(2, 7), random.getrandbits(30))])
            continue
        shares = {**dict.fromkeys(sites, 0.85), "ledger": 0.6, "gateway": 0.4}
        groups = [group for group, share in shares.items() if random.random() < share]
        if roll > 0.85 or not groups:
            groups = [random.choice([*sites, "ledger", "ledger"])]
        episodes.append([_draw_one(group, random, kinds or list(KINDS)) for group in groups])
    return episodes


def with_acts(episodes: list[list[Planned]], seed: int, sites: list[str], later_site: str) -> list[list[Planned]]:
    """Adds an episode for each of the admin's acts. The first site is restored, and the last gives way to a new one."""
    random = Random(f"acts {seed}")
    restored, bystander, retired = sites[0], sites[1], sites[-1]
    threads = [[("pin", ""), ("expire", "")], [("backup", restored), ("accept-loss", restored)]]
    threads.append([("add-site", later_site), ("retire-site", retired)])
    places = sorted(random.randint(1, len(episodes)) for thread in threads for _ in thread)
    result = list(episodes)
    for earlier_acts, place in enumerate(places):
        name, site = random.choice([thread for thread in threads if thread]).pop(0)
        groups = random.sample(["ledger", "gateway", site if name == "backup" else bystander], random.randint(0, 2))
        faults = [replace(_draw_one(group, random, list(KINDS)), sequel=None) for group in groups]
        at = place + earlier_acts
        result.insert(at, [Planned(name, site, ACT, 0, 0, random.getrandbits(30)), *faults])
        if name == "retire-site":
            result[at + 1 :] = [[_moved(each, retired, later_site) for each in episode] for episode in result[at + 1 :]]
    return result


def disasters(seed: int, family: list[str], count: int, kinds: list[str] | None) -> list[list[Planned]]:
    """An episode each for slips or for losses of the ledger. No kind comes again until all have had their turn."""
    random = Random(f"{family[0]} {seed}")
    chosen = [kind for kind in family if kind in (kinds or [])] or list(family)
    random.shuffle(chosen)
    return [
        [Planned(kind, EVERYBODY, "all", 0, random.uniform(3, 9), random.getrandbits(30))]
        for kind in islice(cycle(chosen), count)
    ]


def traps(seed: int, family: list[str], count: int, kinds: list[str] | None, sites: list[str]) -> list[list[Planned]]:
    """Like `disasters`, but each strikes one group, and the others are owed all that they always are."""
    random = Random(f"traps {seed}")

    def aimed(planned: Planned) -> Planned:
        site, group = random.choice(sites), random.choice([*sites, "ledger"])
        match planned.kind:
            case kind if kind in AT_A_GATEWAY:
                return replace(planned, group="gateway", aim="first")
            case kind if kind in AT_A_LEADER:
                return replace(planned, group=site, aim="leader")
            case "stalled-links":
                return replace(planned, group=group)
            case "narrow-link" | "lost-large-packets":
                return replace(planned, group=site)
            case "hub-restart" | "spent-token" | "forgotten-acts":
                return planned
            case "hidden-ledger-damage" | "nearly-full-disks":
                return replace(planned, group="ledger")
            case "passing-errors":
                power_cut = Planned("power-cut", group, "all", 0, 1, random.getrandbits(30))
                return replace(planned, group=group, aim=random.choice(["leader", "majority", "all"]), sequel=power_cut)
        return replace(planned, group=site, aim=random.choice(["leader", "follower"]))

    return [[aimed(planned)] for (planned,) in disasters(seed, family, count, kinds)]


def pauses(seed: int, count: int, sites: list[str]) -> list[list[Planned]]:
    """An episode for each pause of a hospital, with faults in some of the other groups."""
    random = Random(f"pauses {seed}")
    episodes = []
    for site in random.choices(sites, k=count):
        others = random.sample([*(each for each in sites if each != site), "ledger", "gateway"], random.randint(0, 2))
        pause = Planned(PAUSE, site, "all", 0, random.uniform(4, 9), random.getrandbits(30))
        episodes.append([pause, *(_draw_one(group, random, list(KINDS)) for group in others)])
    return episodes


def scattered(episodes: list[list[Planned]], more: list[list[Planned]], seed: int) -> list[list[Planned]]:
    """Puts `more` in random places after the admin's last act, whose backup and pin they would otherwise outdate."""
    random, result = Random(f"places {seed}"), list(episodes)
    first = max((place + 1 for place, episode in enumerate(episodes) if episode[0].aim == ACT), default=0)
    for episode in more:
        result.insert(random.randint(first, len(result)), episode)
    return result


def with_upgrade(
    episodes: list[list[Planned]], seed: int, groups: dict[str, list[str]], late_site: str = ""
) -> list[list[Planned]]:
    """Upgrades the sites, then the gateways, then the ledger, a node at a time, spread evenly among the episodes.

    The faults that follow a node's upgrade also strike the other groups during it. A late site has its turn only
    after the gateways.
    """
    random = Random(f"upgrade {seed}")
    steps = [group for group, nodes in groups.items() if group not in ("gateway", "ledger", late_site) for _ in nodes]
    if episodes:
        random.shuffle(steps)  # So that each site is mixed for longer.
    steps += [group for group in ("gateway", late_site, "ledger") for _ in groups.get(group, [])]
    result = []
    for number, group in enumerate(steps):
        following = episodes[number * len(episodes) // len(steps) : (number + 1) * len(episodes) // len(steps)]
        beside = [each for episode in following[:1] for each in episode if each.group not in (group, EVERYBODY)]
        result += [[Planned("upgrade", group, "outdated", 0, 0, random.getrandbits(30)), *beside], *following]
    return result


def finale(seed: int, sites: list[str]) -> list[list[Planned]]:
    """Damage under a running node of every group, and then an overload."""
    random = Random(f"finale {seed}")
    damage = [
        Planned("live-corruption", group, random.choice(["leader", "follower"]), 0, 6, random.getrandbits(30))
        for group in [*sites, "ledger"]
    ]
    return [damage, [Planned("overload", EVERYBODY, "all", 0, 4, random.getrandbits(30))]]


def _moved(planned: Planned, old: str, new: str) -> Planned:
    sequel = planned.sequel and _moved(planned.sequel, old, new)
    return replace(planned, group=new, sequel=sequel) if planned.group == old else planned


def _draw_one(group: str, random: Random, kinds: list[str]) -> Planned:
    fitting = [kind for kind in kinds if group != "gateway" or not KINDS[kind].needs_state] or ["kill"]
    kind = random.choices(fitting, [KINDS[kind].weight for kind in fitting])[0]
    if group == "gateway":
        aim = "follower"
    elif kind == "forgotten-commit":
        aim = "all"
    elif KINDS[kind].loses_data:
        aim = random.choice(["leader", "follower"])
    else:
        aim = random.choices(["leader", "follower", "majority", "all"], [5, 2, 1.5, 0.7 if group == "ledger" else 2])[0]
    # Some faults end before anyone has noticed, and the rest outlast the 5 s in which writes must resume.
    hold = random.uniform(0.2, 2) if random.random() < 0.25 else random.uniform(5.5, 12 if aim == "all" else 7.5)
    planned = Planned(kind, group, aim, random.uniform(0, 2), hold, random.getrandbits(30))
    if KINDS[kind].loses_data and random.random() < 0.6:
        sequel_kind = random.choice(["kill", "kill", "pause", "partition", "power-cut"])
        sequel_aim = random.choice(["same", "leader", "leader", "all"])
        planned.hold_seconds = min(hold, 2)
        planned.sequel = Planned(sequel_kind, group, sequel_aim, 0, random.uniform(0.5, 4), random.getrandbits(30))
    elif kind in ("partition", "pause", "kill") and aim == "follower" and group != "gateway":
        # The leader dies just as a laggard returns, whose vote is then needed.
        planned.hold_seconds = min(hold, 4)
        planned.sequel = Planned("kill", group, "leader", 0, 11, random.getrandbits(30))
    return planned
