"""Queries about which site holds an event."""

from random import Random

from .history import Json
from .names import Names
from .queries import QueryMaker


class SiteQueryMaker(QueryMaker):
    def __init__(self, names: Names, random: Random, vocabulary: bool, lasting_sites: list[str]) -> None:
        """A query may name only a site that every snapshot has."""
        super().__init__(names, random, vocabulary)
        self._sites = lasting_sites

    def cohort(self) -> Json:
        return self._sequence(self._random.choice([1, 1, 2]))

    def _guard(self, follows_a_step: bool) -> Json:
        guard = super()._guard(False)
        if self._random.random() < 0.25:
            return {**guard, "least": 2, "most": None, "where": "", "counts_sites": True}
        guard = {**guard, "least": 1, "most": None} if self._random.random() < 0.4 else guard
        return {**guard, "where": self._random.choice(["ELSEWHERE", "AT THE SAME SITE"])}

    def _selector(self) -> Json:
        selector = super()._selector()
        if self._sites and self._random.random() < 0.25:
            return {"op": "at", "of": selector, "site": self._random.choice(self._sites)}
        return selector
