"""The admin's commands, each repeated until it succeeds and noted as one act."""

import re
import tempfile
import threading
from pathlib import Path
from random import Random

from ..cluster import Cluster
from ..history import Act, Finding, History
from ..names import Names
from ..queries import GROUP_CODE, PLAIN_CODES

_PATIENCE_SECONDS = 120


class Admin:
    def __init__(self, cluster: Cluster, history: History, give_up: threading.Event) -> None:
        self._cluster = cluster
        self._history = history
        self._give_up = give_up
        self._names = Names(history.header.tag)

    def load_vocabulary(self, random: Random) -> None:
        """Gives the one group of codes other members, so that UNDER depends on the snapshot's version."""
        members = random.sample(PLAIN_CODES, 2)
        system = self._names.code("").removesuffix(":")
        with tempfile.TemporaryDirectory() as folder:
            concepts = [
                f"{number},name {code},{system},{code}" for number, code in enumerate([GROUP_CODE, *members], 1)
            ]
            header = "concept_id,concept_name,vocabulary_id,concept_code"
            Path(folder, "concept.csv").write_text("\n".join([header, *concepts]) + "\n")
            Path(folder, "concept_ancestor.csv").write_text("ancestor_concept_id,descendant_concept_id\n1,2\n1,3\n")
            act = Act("vocabulary", self._history.now())
            act.descendants = {self._names.code(GROUP_CODE): list(map(self._names.code, members))}
            self.perform(act, "vocabulary", folder)

    def perform(self, act: Act, *words: str | Path) -> None:
        until = self._history.now() + _PATIENCE_SECONDS
        while (done := self._cluster.command(*words)).returncode:
            if self._history.now() > until or self._give_up.wait(1):
                self._history.add(
                    Finding("admin", act.start, f"halvern {' '.join(map(str, words))}: {done.stderr[-400:]}")
                )
                break
        act.end, act.output = self._history.now(), done.stdout + done.stderr
        if versions := re.findall(r"version (\d[\d,]*)", done.stdout):
            act.version = int(versions[-1].replace(",", ""))
        self._history.add(act)
