"""Queries about how a value changed, converted values, and the ends of sequences."""

from .history import Json
from .queries import VALUED_CODES, QueryMaker, compare


class ChangeQueryMaker(QueryMaker):
    def cohort(self) -> Json:
        if self._random.random() < 0.25:
            return {"op": self._random.choice(["first", "last"]), "of": {"op": "completion", "of": self._sequence(2)}}
        values = compare(self._values(), 3) if self._random.random() < 0.3 else self._values()
        of = {"op": "last", "of": values} if self._random.random() < 0.25 else values
        step = {"gap": None, "of": of, "guards": [self._change()]}
        later = [{"gap": self._range(), "of": self._selector(), "guards": []}] * self._random.randrange(2)
        return {"op": "sequence", "steps": [step, *later], "within": None}

    def _change(self) -> Json:
        least, most = self._random.choice([(1, None), (1, None), (0, 0)])
        change = {"way": self._random.choice(["TIMES", "ABOVE", "BELOW"]), "sign": self._random.choice(["<", ">="])}
        counted = {"of": self._values(), "least": least, "most": most, "where": "AT THE SAME SITE"}
        return {**self._guard(False), **counted, "change": {**change, "amount": 1.5}}

    def _values(self) -> Json:
        code = self._code(self._random.choice([*VALUED_CODES, "L*"]))
        return {"op": "converting", "of": code, "factor": 0.7, "plus": 0.9} if self._random.random() < 0.3 else code
