"""Random queries as JSON trees, and their text. The judge reads the tree, so the checker needs no parser.

selector = {op: code, code} | {op: under, code} | {op: any, of} | {op: since | until, of, time}
         | {op: compare, of, sign, value, unit} | {op: except, of, but} | {op: with, of, tag} | {op: end-of, of}
         | {op: at, of, site} | {op: converting, of, factor, plus}
pattern  = selector | {op: first | last, of} | {op: last-above, of, value} | {op: or, of} | {op: completion, of}
         | {op: sequence, steps: [{gap, of, guards: [guard]}], within}
         | {op: periods, of, exits: [exit], joined, clipped} | {op: today}
guard    = {of, least, most, side, range} | {age, sign, by_year} | {during, negated, range}
         | {of, least, most, side, range, where, counts_sites, change: {way, sign, amount}}
exit     = {offset, from_end} | {end_of} | {next}
cohort   = pattern | {op: and, of, negated}
query    = cohort | {op: by-day, of} | {op: by-day, of, as_of, reports: [{guard} | {outcome}]}
A gap or range is [least, most] in seconds, and `most` may be null. A unit may be null, or `*` for any.
"""

from collections.abc import Iterator
from random import Random

from .history import Json
from .names import DAY, FIRST_DAY, Names, iso

PLAIN_CODES = ["A", "B", "C", "D"]
VALUED_CODES = ["L1", "L2"]
GROUP_CODE = "G"
UNITS_CODE = "U"
UNITS = ["mg", "g", ""]
MIXED_CODE = "M"
"""Each site stores it in one unit, and each in another."""
TYPO_CODE = "TYPO"
BIRTH_CODE = "PERSON:birth"
SPAN_DAYS = 120


def compare(of: Json, value: float, sign: str = ">", unit: str | None = None) -> Json:
    return {"op": "compare", "of": of, "sign": sign, "value": value, "unit": unit}


class QueryMaker:
    def __init__(self, names: Names, random: Random, vocabulary: bool) -> None:
        self._vocabulary = vocabulary
        self._names = names
        self._random = random

    def cohort(self) -> Json:
        roll = self._random.random()
        if roll < 0.2:
            operands = [self._operand(), self._operand()]
            return {"op": "and", "of": operands, "negated": [False, self._random.random() < 0.75]}
        if roll < 0.27:
            return {"op": "or", "of": [self._sequence(2), self._sequence(1)]}
        return self._sequence(self._random.choice([1, 2, 2, 2, 3]), nest=True)

    def _operand(self) -> Json:
        return self._sequence(2) if self._random.random() < 0.5 else self._instants()

    def _sequence(self, length: int, nest: bool = False) -> Json:
        steps = []
        for position in range(length):
            step: Json = {"gap": self._range() if position else None, "guards": []}
            if nest and length > 1 and self._random.random() < 0.1:
                step["of"] = {"op": "or", "of": [self._sequence(2), self._selector()]}
            else:
                step["of"] = self._instants()
                while (length == 1 and not step["guards"]) or self._random.random() < 0.3:
                    step["guards"].append(self._guard(position > 0))
            steps.append(step)
        limited = length > 1 and self._random.random() < 0.15
        return {"op": "sequence", "steps": steps, "within": 45 * DAY if limited else None}

    def _guard(self, follows_a_step: bool) -> Json:
        least, most = self._random.choice([(0, 0), (0, 0), (0, 0), (1, None), (2, None), (0, 1)])
        side = self._random.choice(["BEFORE", "AFTER"] + ["between"] * (3 if follows_a_step else 0))
        return {"of": self._selector(), "least": least, "most": most, "side": side, "range": self._range()}

    def _range(self) -> list[int | None]:
        days = self._random.choice([7, 20, 30, 60]) * DAY
        ranges: list[list[int | None]] = [[1, days], [1, days], [1, None], [days + 1, None], [0, days], [5 * DAY, days]]
        return self._random.choice(ranges)

    def _instants(self) -> Json:
        roll = self._random.random()
        if roll < 0.05:
            return {"op": "last-above", "of": self._code("L*"), "value": 4}
        if roll < 0.25:
            return {"op": self._random.choice(["first", "last"]), "of": self._selector()}
        return self._selector()

    def _selector(self) -> Json:
        roll = self._random.random()
        one, other = (self._code(name) for name in self._random.sample(PLAIN_CODES, 2))
        if roll < 0.2:
            valued = self._code(self._random.choice([*VALUED_CODES, "L*"]))
            return compare(valued, self._random.randrange(2, 7))
        if roll < 0.35:
            return {"op": "any", "of": [one, other]}
        if roll < 0.4:
            return {"op": "since", "of": one, "time": FIRST_DAY + 30 * DAY}
        if roll < 0.45:
            return {"op": "except", "of": self._code("L*"), "but": compare(self._code("L1"), 3)}
        if roll < 0.52 and self._vocabulary:
            return {**self._code(GROUP_CODE), "op": "under"}
        return one

    def _code(self, name: str) -> Json:
        return {"op": "code", "code": self._names.code(name)}


class StudyQueryMaker(QueryMaker):
    """Mixes in ages, units, dates alone, windows that hold their own step, and a code that nobody has."""

    def cohort(self) -> Json:
        cohort = super().cohort()
        return {"op": "by-day", "of": cohort} if self._random.random() < 0.35 else cohort

    def mixed_units(self) -> Json:
        return compare(self._code(MIXED_CODE), 0)

    def _guard(self, follows_a_step: bool) -> Json:
        roll, guard = self._random.random(), super()._guard(follows_a_step)
        if roll < 0.45:
            return {"age": 65, "sign": self._random.choice([">=", ">=", "<", "="]), "by_year": roll < 0.12}
        if roll < 0.6:
            return {**guard, "side": "AFTER", "range": [-7 * DAY, 3 * DAY]}
        return {**guard, "range": [0, None]} if roll < 0.75 else guard

    def _selector(self) -> Json:
        roll = self._random.random()
        if roll < 0.25:
            sign, unit = self._random.choice(["<", "<=", "=", ">=", ">"]), self._random.choice([*UNITS, "*"])
            return compare(self._code(UNITS_CODE), 5, sign, unit)
        plain = self._code(self._random.choice(PLAIN_CODES))
        if roll < 0.33:
            return {"op": "until", "of": plain, "time": FIRST_DAY + 60 * DAY}
        return {"op": "any", "of": [plain, self._code(TYPO_CODE)]} if roll < 0.43 else super()._selector()


def codes_in(tree: object) -> Iterator[str]:
    if isinstance(tree, dict) and tree.get("op") == "code":
        yield tree["code"]
    elif isinstance(tree, dict | list):
        for part in tree.values() if isinstance(tree, dict) else tree:
            yield from codes_in(part)


def text_of(tree: Json) -> str:
    match tree["op"]:
        case "by-day" if "as_of" in tree:
            reports = "".join(f' REPORT {_report(each)} CALLED "{name}";' for name, each in enumerate(tree["reports"]))
            return f'BY DAY; AS OF "{iso(tree["as_of"])[:10]}"; {text_of(tree["of"])};{reports}'
        case "today":
            return "TODAY"
        case "by-day":
            return f"BY DAY; {text_of(tree['of'])}"
        case "code":
            return f'"{tree["code"]}"'
        case "under":
            return f'UNDER "{tree["code"]}"'
        case "any" | "or":
            return " OR ".join(map(_atom, tree["of"]))
        case "compare":
            unit = {None: "", "*": " ANY UNIT"}.get(tree["unit"], f' "{tree["unit"]}"')
            return f"{_atom(tree['of'])} {tree['sign']} {tree['value']}{unit}"
        case "since" | "until":
            return f'{_atom(tree["of"])} {tree["op"].upper()} "{iso(tree["time"])}"'
        case "with":
            return f'{_atom(tree["of"])} WITH "{tree["tag"]}"'
        case "at":
            return f'{_atom(tree["of"])} AT "{tree["site"]}"'
        case "converting":
            return f'{_atom(tree["of"])} CONVERTING "" TO "" TIMES {tree["factor"]} PLUS {tree["plus"]}'
        case "completion":
            return f"COMPLETION OF {_atom(tree['of'])}"
        case "end-of":
            return f"END OF {_atom(tree['of'])}"
        case "except":
            return f"({_atom(tree['of'])} EXCEPT {_atom(tree['but'])})"
        case "first" | "last":
            return f"{tree['op'].upper()} {_atom(tree['of'])}"
        case "last-above":
            return f"(LAST {_atom(tree['of'])}) > {tree['value']}"
        case "and":
            signed = zip(tree["of"], tree["negated"], strict=True)
            return " AND ".join(("NOT " if negated else "") + _atom(operand) for operand, negated in signed)
        case "sequence":
            limit = f" ALL WITHIN {tree['within']} SECONDS" if tree["within"] else ""
            return " ".join(map(_step, tree["steps"])) + limit
        case "periods":
            exits = ", ".join(map(_exit, tree["exits"]))
            words = [_atom(tree["of"]), "LASTING UNTIL", f"THE EARLIEST OF ({exits})" if tree["exits"][1:] else exits]
            if tree["joined"]:
                words.append(f"JOINED WITHIN {tree['joined']} SECONDS")
            if tree["clipped"]:
                words.append('CLIPPED FROM "{}" TO "{}"'.format(*map(iso, tree["clipped"])))
            return " ".join(words)
    raise ValueError(f"unknown operator {tree['op']}")


def _atom(tree: Json) -> str:
    return text_of(tree) if tree["op"] == "code" else f"({text_of(tree)})"


def _report(report: Json) -> str:
    if "outcome" in report:
        return f"TIME TO {_atom(report['outcome'])}"
    return _step({"gap": None, "of": {"op": "today"}, "guards": [report["guard"]]}).removeprefix("(TODAY) AND ")


def _exit(way: Json) -> str:
    if "offset" not in way:
        return f"THE NEXT {_atom(way['next'])}" if "next" in way else f"THE END OF {_atom(way['end_of'])}"
    offset = f"{abs(way['offset'])} SECONDS {'BEFORE' if way['offset'] < 0 else 'AFTER'} " * bool(way["offset"])
    return offset + ("ITS END" if way["from_end"] else "IT")


def _step(step: Json) -> str:
    words = ["THEN", _range(*step["gap"])] if step["gap"] else []
    words.append(_atom(step["of"]))
    for guard in step["guards"]:
        if "age" in guard:
            words += ["AND AGE", "BY YEAR" * guard["by_year"], guard["sign"], str(guard["age"])]
            continue
        if "during" in guard:
            words += ["AND", "NOT" * guard["negated"], "DURING", _atom(guard["during"])]
            words += [_window("AFTER", *guard["range"]), "IT"] if guard.get("range") else []
            continue
        count = f"AT LEAST {guard['least']}" if guard["most"] is None else f"AT MOST {guard['most']}"
        count = {"AT LEAST 1": "", "AT MOST 0": "NOT"}.get(count, count)
        window = "BEFORE" if guard["side"] == "between" else _window(guard["side"], *guard["range"])
        tally = "SITES OF" * guard.get("counts_sites", False)
        if "change" in guard:
            tally = "ITS VALUE {sign} {amount} {way}".format(**guard["change"])
        words += ["AND", count, tally, _atom(guard["of"]), window, "IT", guard.get("where", "")]
    return " ".join(filter(None, words))


def _window(side: str, least: int, most: int | None) -> str:
    if least < 0:
        return f"FROM {-least} SECONDS BEFORE TO {most} SECONDS AFTER"
    return f"ON OR {side}" if (least, most) == (0, None) else f"{_range(least, most) or 'EVER'} {side}"


def _range(least: int, most: int | None) -> str:
    if most is None:
        return "" if least == 1 else f"BEYOND {least - 1} SECONDS"
    return f"WITHIN {most} SECONDS" if least == 1 else f"FROM {least} SECONDS TO {most} SECONDS"
