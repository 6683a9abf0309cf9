"""Queries aimed at the shortcuts that core/match/README.md describes, which ordinary random queries seldom take."""

from random import Random

from .history import Json
from .names import DAY, FIRST_DAY, Names
from .queries import QueryMaker, StudyQueryMaker, compare

DENSE_CODES = ["E", "F", "H"]
DENSE_VALUED_CODE = "V"
"""Whoever has one of these four codes has dozens of its instants."""
_HOUR = 3600


class ExistenceQueryMaker(StudyQueryMaker):
    """Asks only who has what, so that the first round alone decides. Over 7 selectors take a second."""

    def cohort(self) -> Json:
        count = self._random.choice([1, 2, 2, 2, 3, 9])
        operands = [self._selector() for _ in range(count)]
        negated = [position > 0 and self._random.random() < 1.2 / count for position in range(count)]
        return {"op": "and", "of": operands, "negated": negated} if count > 1 else operands[0]


class DenseQueryMaker(QueryMaker):
    def __init__(self, names: Names, random: Random) -> None:
        super().__init__(names, random, vocabulary=False)

    def negation(self) -> Json:
        """A site can find a match of its own, which only the instants of another site can undo."""
        pattern = self._sequence(self._random.choice([1, 2, 2, 3]), nest=True)
        step = self._random.choice([step for step in pattern["steps"] if step["of"]["op"] != "or"] or [None])
        if step is None:
            return self.negation()
        step["guards"].append({**super()._guard(step["gap"] is not None), "least": 0, "most": 0})
        if self._random.random() < 0.2:
            return {"op": "and", "of": [pattern, self._sequence(2)], "negated": [False, True]}
        return pattern

    def long_chain(self) -> Json:
        """More different selectors than lead the first summaries, and at times more than presence asks about."""
        days = self._random.sample(range(24), self._random.choice([11, 12, 14, 21]))
        steps: list[Json] = []
        for day in days:
            selector = {"op": "since", "of": self._selector(), "time": FIRST_DAY + day * DAY}
            gap = [self._random.choice([0, 1]), self._random.choice([3, 5, 10]) * DAY] if steps else None
            guards = [self._guard(bool(steps))] if self._random.random() < 0.08 else []
            steps.append({"of": selector, "gap": gap, "guards": guards})
        return {"op": "sequence", "steps": steps, "within": None}

    def within_an_hour(self) -> Json:
        ranges = [[0, 0], [1, 1], [1, _HOUR], [0, _HOUR]]
        guard = {**super()._guard(False), "range": self._random.choice(ranges)}
        steps: list[Json] = [
            {"of": self._selector(), "gap": self._random.choice(ranges) if position else None, "guards": []}
            for position in range(self._random.choice([2, 3]))
        ]
        self._random.choice(steps)["guards"] = [guard]
        return {"op": "sequence", "steps": steps, "within": None}

    def _guard(self, follows_a_step: bool) -> Json:
        if self._random.random() < 0.25:
            return {"age": 65, "sign": self._random.choice([">=", "<", "="]), "by_year": False}
        return super()._guard(follows_a_step)

    def _range(self) -> list[int | None]:
        days = self._random.choice([1, 2, 4, 8, 16]) * DAY
        ranges: list[list[int | None]] = [[1, days], [1, days], [0, days], [days, days + DAY], [6 * days + 1, None]]
        return self._random.choice(ranges)

    def _instants(self) -> Json:
        roll = self._random.random()
        if roll < 0.05:
            return {"op": "last-above", "of": self._code(DENSE_VALUED_CODE), "value": 4}
        if roll < 0.2:
            return {"op": self._random.choice(["first", "last"]), "of": self._selector()}
        return self._selector()

    def _selector(self) -> Json:
        roll = self._random.random()
        one, other = (self._code(name) for name in self._random.sample(DENSE_CODES, 2))
        if roll < 0.25:
            return compare(self._code(DENSE_VALUED_CODE), self._random.randrange(1, 7))
        return {"op": "any", "of": [one, other]} if roll < 0.4 else one
