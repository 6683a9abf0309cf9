"""When a token for counts must be let see a code or a unit: once it is common, and the sites' totals have said so."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from ..history import Answer, History
from .contents import CodeAndUnit
from .outages import Outages

_FIRST_TOTALS_SECONDS = 11
"""A site publishes its totals within 10 s of its first events."""
_LATER_TOTALS_SECONDS = 30
"""No time is promised for later totals, nor for those that a fault holds up."""


class Rarity:
    def __init__(self, history: History) -> None:
        self._history = history
        self._outages = Outages(history)
        self._stretches: dict[CodeAndUnit, list[list[float]]] = defaultdict(list)
        self._common: set[CodeAndUnit] = set()

    def note(self, common: set[CodeAndUnit], moment: float) -> None:
        """Takes each snapshot in turn, with the time at which it was first seen."""
        for what in common - self._common:
            self._stretches[what].append([moment + self._lag(moment), inf])
        for what in self._common - common:
            self._stretches[what][-1][1] = moment - _LATER_TOTALS_SECONDS
        self._common = common

    def must_see(self, what: CodeAndUnit, answer: Answer) -> bool:
        return any(since < answer.start and answer.end < until for since, until in self._stretches[what])

    def _lag(self, moment: float) -> float:
        header, began = self._history.header, self._history.time_of("load-start") or 0
        troubled = self._outages.touching(list(header.hosts), moment, moment + _FIRST_TOTALS_SECONDS)
        is_prompt = header.faults_known and header.began_empty and moment < began and not troubled
        return _FIRST_TOTALS_SECONDS if is_prompt else _LATER_TOTALS_SECONDS


def units_in(tree: object) -> Iterator[CodeAndUnit]:
    """The clients name a unit only right after a code."""
    if isinstance(tree, dict) and tree.get("unit") not in (None, "*"):
        yield tree["of"]["code"], tree["unit"]
    elif isinstance(tree, dict | list):
        for part in tree.values() if isinstance(tree, dict) else tree:
            yield from units_in(part)
