"""The query language's meaning, by trying every choice of events. Written from the manual alone."""

import operator
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from fractions import Fraction
from math import inf, nextafter

from ..history import OPEN, Event, Json
from ..names import DAY
from ..queries import BIRTH_CODE, compare

Match = tuple[int, int]
_SIGNS = {"<": operator.lt, "<=": operator.le, "=": operator.eq, ">=": operator.ge, ">": operator.gt}


@dataclass
class Timeline:
    events: Sequence[Event]
    descendants: Mapping[str, Sequence[str]] = field(default_factory=dict)
    partial: bool = False
    """A missing site may hold anything more, so only matches that no further event could undo are found."""
    today: int = OPEN
    _found: dict[int, tuple[Json, set[int]]] = field(default_factory=dict)
    """Each selector's instants. Holding the selector keeps its id from being reused."""

    def holds(self, cohort: Json) -> bool:
        return self.index(cohort) is not None

    def may_hold(self, cohort: Json) -> bool:
        """A missing site could supply any pattern, but cannot take away a sure match of one that is subtracted."""
        if not self.partial:
            return self.holds(cohort)
        if cohort["op"] == "by-day":
            return self._by_day(cohort).may_hold(cohort["of"])
        if cohort["op"] == "and":
            subtracted = [each for each, negated in _signed(cohort) if negated]
            return not any(map(self.holds, subtracted))
        return True

    def index(self, cohort: Json) -> int | None:
        """The earliest start of the leftmost pattern, or None for a patient outside the cohort."""
        if cohort["op"] == "by-day":
            return self._by_day(cohort).index(cohort["of"])
        if cohort["op"] == "and":
            if any(self.may_hold(each) if negated else not self.holds(each) for each, negated in _signed(cohort)):
                return None
            return self.index(cohort["of"][0])
        return min((start for start, _ in self._matches(cohort)), default=None)

    def periods(self, query: Json) -> list[Match]:
        """In order and apart. An open one ends at `OPEN`."""
        if query["op"] == "by-day":
            return self._by_day(query).periods(query["of"])
        if self.partial:
            return []
        starts = {start for start, _ in self._matches(query["of"])}
        entries = [each for each in self._openers(query["of"]) if each.time in starts]
        lasting = [(each.time, min(self._exit(way, each) for way in query["exits"])) for each in entries]
        least, most = query["clipped"] or (-OPEN, OPEN)
        joined = _united((span for span in lasting if span[0] <= span[1]), query["joined"] or 0)
        return [(max(start, least), min(end, most)) for start, end in joined if start <= most and least <= end]

    def reports(self, query: Json) -> list[tuple[int, bool]] | None:
        """Of a member, for each report: the days of follow-up, and whether the guard held or the outcome came."""
        seen = self._by_day(query)
        for start, end in seen.periods(query["of"])[:1]:
            return [seen._reported(report, start, min(end, seen.today)) for report in query["reports"]]
        return None

    def _reported(self, report: Json, start: int, end: int) -> tuple[int, bool]:
        if "guard" in report:
            return 0, self._guarded({"guards": [report["guard"]]}, start, start)
        outcomes = [day for day in self._instants(report["outcome"]) if start <= day <= end]
        return (min(outcomes, default=end) - start) // DAY, bool(outcomes)

    def _openers(self, pattern: Json) -> list[Event]:
        """The events of the first step, each of which is an entry with its own end if a match starts at its time."""
        if pattern["op"] == "sequence":
            return self._openers(pattern["steps"][0]["of"])
        if pattern["op"] == "last-above":
            return self._select(compare(pattern["of"], pattern["value"]))
        return self._select(pattern["of"] if pattern["op"] in ("first", "last") else pattern)

    def _exit(self, way: Json, entry: Event) -> int:
        if "next" in way:
            return min((each for each in self._instants(way["next"]) if each >= entry.time), default=OPEN)
        if "end_of" in way:
            return next((end for start, end in self._spans(way["end_of"]) if start <= entry.time <= end), OPEN)
        anchor = entry.end if way["from_end"] and entry.end is not None else entry.time
        return OPEN if anchor == OPEN else anchor + int(way["offset"])

    def _spans(self, of: Json) -> list[Match]:
        if of["op"] == "periods":
            return self.periods(of)
        return _united((each.time, each.end) for each in self._select(of) if each.end is not None)

    def _by_day(self, query: Json) -> "Timeline":
        dated = [event._replace(time=_date(event.time), end=event.end and _date(event.end)) for event in self.events]
        today = query.get("as_of", OPEN)
        seen = [each._replace(end=OPEN) if (each.end or 0) > today else each for each in dated if each.time <= today]
        return Timeline(seen, self.descendants, self.partial, today)

    def _matches(self, pattern: Json) -> set[Match]:
        match pattern["op"]:
            case "or":
                return {found for branch in pattern["of"] for found in self._matches(branch)}
            case "sequence":
                return self._sequence(pattern)
            case "today":
                kept = {self.today} if self.events else set()
            case "periods":
                kept = {start for start, _ in self.periods(pattern)}
            case "first" | "last" | "last-above":
                instants = self._instants(pattern["of"])
                if self.partial or not instants:
                    return set()
                kept = {min(instants) if pattern["op"] == "first" else max(instants)}
                if pattern["op"] == "last-above":
                    kept = kept & self._instants(compare(pattern["of"], pattern["value"]))
            case _:
                kept = self._instants(pattern)
        return {(instant, instant) for instant in kept}

    def _sequence(self, pattern: Json) -> set[Match]:
        first, *rest = pattern["steps"]
        starts_by_end: dict[int, set[int]] = defaultdict(set)
        for start, end in self._matches(first["of"]):
            if self._guarded(first, start, start):
                starts_by_end[end].add(start)
        for step in rest:
            following = self._matches(step["of"]) if starts_by_end else set()
            so_far, starts_by_end = starts_by_end, defaultdict(set)
            for end, starts in so_far.items():
                for next_start, next_end in following:
                    if _in_range(next_start - end, step["gap"]) and self._guarded(step, end, next_start):
                        starts_by_end[next_end] |= starts
        found = {(start, end) for end, starts in starts_by_end.items() for start in starts}
        return {(start, end) for start, end in found if not pattern["within"] or end - start <= pattern["within"]}

    def _guarded(self, step: Json, previous: int, instant: int) -> bool:
        placed = [guard for guard in step["guards"] if "where" in guard]
        tied = (each for each in self._openers(step["of"]) if each.time == instant) if placed else ()
        if placed and not any(all(self._placed(guard, each) for guard in placed) for each in tied):
            return False
        for guard in step["guards"]:
            if "where" in guard:
                continue
            if "age" in guard or "during" in guard:
                if not (self._aged if "age" in guard else self._during)(guard, instant):
                    return False
                continue
            others = self._instants(guard["of"])
            if guard["side"] == "between":
                count = sum(previous < other < instant for other in others)
            else:
                sign = 1 if guard["side"] == "AFTER" else -1
                count = sum(_in_range(sign * (other - instant), guard["range"]) for other in others)
            if not self._admits(guard, count):
                return False
        return True

    def _admits(self, guard: Json, count: int) -> bool:
        return bool(count >= guard["least"] and (guard["most"] is None or not (self.partial or count > guard["most"])))

    def _placed(self, guard: Json, own: Event) -> bool:
        sign = 1 if guard["side"] == "AFTER" else -1
        others = [
            other
            for other in self._select(guard["of"])
            if _in_range(sign * (other.time - own.time), guard["range"])
            and guard["where"] in ("", "AT THE SAME SITE" if other.site == own.site else "ELSEWHERE")
        ]
        if "change" in guard:
            # No other site can undo it, even under NOT.
            return any(_changed(guard["change"], own.value, other.value) for other in others) == bool(guard["least"])
        return self._admits(guard, len({other.site if guard.get("counts_sites") else other.time for other in others}))

    def _aged(self, guard: Json, instant: int) -> bool:
        """A missing site may know the birth more exactly, which can raise the age or lower it."""
        births = [event.time for event in self.events if event.code == BIRTH_CODE]
        if not births or self.partial:
            return False
        born, now = (datetime.fromtimestamp(each, UTC).timetuple()[:3] for each in (min(births), instant))
        age = now[0] - born[0] - (not guard["by_year"] and now[1:] < born[1:])
        return bool(_SIGNS[guard["sign"]](age, guard["age"]))

    def _during(self, guard: Json, instant: int) -> bool:
        least, most = guard.get("range") or (0, 0)
        within = any(start <= instant + least and instant + most <= end for start, end in self._spans(guard["during"]))
        return not within and not self.partial if guard["negated"] else within

    def _instants(self, selector: Json) -> set[int]:
        if selector["op"] == "completion":
            return {end for _, end in self._matches(selector["of"])}
        if id(selector) not in self._found:
            self._found[id(selector)] = selector, {each.time for each in self._select(selector)}
        return self._found[id(selector)][1]

    def _select(self, selector: Json) -> list[Event]:
        match selector["op"]:
            case "code" if selector["code"].endswith("*"):
                return [each for each in self.events if each.code.startswith(selector["code"][:-1])]
            case "code":
                return [each for each in self.events if each.code == selector["code"]]
            case "under":
                codes = [selector["code"], *self.descendants.get(selector["code"], ())]
                return [each for each in self.events if each.code in codes]
            case "any":
                return [each for branch in selector["of"] for each in self._select(branch)]
            case "except":
                excluded = set(self._select(selector["but"]))
                return [each for each in self._select(selector["of"]) if each not in excluded]
            case "converting":
                return [each._replace(value=_converted(selector, each.value)) for each in self._select(selector["of"])]
            case "end-of":
                spans = self._select(selector["of"])
                return [each._replace(time=each.end, end=None) for each in spans if each.end and each.end != OPEN]
        return [each for each in self._select(selector["of"]) if _passes(selector, each)]


def _united(spans: Iterable[Match], gap: int = 0) -> list[Match]:
    united: list[Match] = []
    for start, end in sorted(spans):
        if united and start - united[-1][1] <= gap:
            united[-1] = united[-1][0], max(united[-1][1], end)
        else:
            united.append((start, end))
    return united


def _converted(conversion: Json, value: float | None) -> float | None:
    """The clients' numbers have so few digits that the result is the shortest decimal of its float."""
    factor, plus = _decimal(conversion["factor"]), _decimal(conversion["plus"])
    return None if value is None else float(_decimal(value) * factor + plus)


def _changed(change: Json, own: float | None, other: float | None) -> bool:
    if own is None or other is None:
        return False
    v, w, k = map(_decimal, (own, other, change["amount"]))
    sides = {"TIMES": (v, k * w), "ABOVE": (v - w, k), "BELOW": (w - v, k)}[change["way"]]
    return bool(_SIGNS[change["sign"]](*sides))


def _decimal(number: float) -> Fraction:
    return Fraction(repr(number))


def _passes(test: Json, event: Event) -> bool:
    match test["op"]:
        case "compare":
            numbers, sign = _extremes(event), _SIGNS[test["sign"]]
            in_unit = test["unit"] in (None, "*", event.unit)
            return in_unit and bool(numbers) and all(sign(number, test["value"]) for number in numbers)
        case "since" | "until":
            return bool((event.time >= test["time"]) == (test["op"] == "since"))
        case "at":
            return bool(event.site == test["site"])
        case "with":
            return test["tag"] in event.tags.split(";")
    raise ValueError(f"{test['op']} is no selector")


def _extremes(event: Event) -> list[float]:
    """The least and the greatest number that the value allows. If both pass a comparison, all between do."""
    if not event.bound:
        return [] if event.value is None else [event.value]
    if ".." in event.bound:
        return list(map(float, event.bound.split("..")))
    limit, far = float(event.bound.lstrip("<=>")), -inf if "<" in event.bound else inf
    return [far, limit if "=" in event.bound else nextafter(limit, far)]


def _date(time: int) -> int:
    return time if time == OPEN else time - time % DAY


def attrition_stages(cohort: Json) -> list[Json]:
    """The query cut off after each top-level step, guard and AND. The last is the query itself."""
    if cohort["op"] == "by-day":
        return [{**cohort, "of": stage} for stage in attrition_stages(cohort["of"])]
    if cohort["op"] == "and":
        return [{**cohort, "of": cohort["of"][: kept + 1]} for kept in range(len(cohort["of"]))]
    if cohort["op"] == "periods":
        # The entries stand in parentheses, and so are one row. Only exits that can change the count have another.
        can_drop = cohort["clipped"] or any(way.get("offset", 0) < 0 for way in cohort["exits"])
        return [cohort["of"], cohort] if can_drop else [cohort]
    if cohort["op"] != "sequence":
        return [cohort]
    stages = [
        {**cohort, "within": None, "steps": [*cohort["steps"][:position], {**step, "guards": step["guards"][:guards]}]}
        for position, step in enumerate(cohort["steps"])
        for guards in range(len(step["guards"]) + 1)
    ]
    return [*stages, cohort] if cohort["within"] else stages


def _signed(conjunction: Json) -> list[tuple[Json, bool]]:
    return list(zip(conjunction["of"], conjunction["negated"], strict=False))


def _in_range(distance: int, limits: Sequence[int | None]) -> bool:
    least, most = limits
    return (least or 0) <= distance and (most is None or distance <= most)
