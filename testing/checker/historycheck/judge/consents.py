"""A patient who has withdrawn is in no later answer, and one whose withdrawal was undone is back."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from ..history import NO_ANSWER, NOT_SENT, Consent, Fault, Finding, History, Mark, RollCall
from ..names import Names
from .outages import SETTLE_SECONDS, excused_until

_PROMISE = "stays-withdrawn"


class ConsentJudge:
    def __init__(self, history: History) -> None:
        self._history = history
        acts = [act for act in history.all(Consent) if act.status not in (NOT_SENT, 409)]
        volunteers = Names(history.header.tag).volunteers
        self._acts = {patient: [act for act in acts if patient in act.patients] for patient in volunteers}
        # Turns count only once every node runs a release that has them.
        upgrades = (excused_until(fault) for fault in history.all(Fault) if fault.kind == "upgrade")
        self._ordered_from = inf if "turns" in history.header.lacks else max(upgrades, default=-inf) + SETTLE_SECONDS

    def maybe_erased_by(self, time: float) -> set[str]:
        return {
            patient
            for patient, acts in self._acts.items()
            if any(act.order == "erase" and act.start < time for act in acts)
        }

    def erased_by(self, time: float) -> set[str]:
        """Those whose erasure the ledger had called complete."""
        marks = [mark for mark in self._history.all(Mark) if mark.name == "erased" and mark.time < time]
        return {patient for mark in marks for patient in mark.detail.split()}

    def hidden_throughout(self, start: float, end: float) -> frozenset[str] | None:
        """None if it cannot be told who was."""
        states = {patient: self._may_be_hidden(patient, start, end) for patient in self._acts}
        is_sure = all(len(each) == 1 for each in states.values())
        return frozenset(patient for patient, each in states.items() if True in each) if is_sure else None

    def check(self, counts: Counter[str]) -> Iterator[Finding]:
        for act in self._history.all(Consent):
            counts[f"withdrawals: {act.order}, {'acknowledged' if act.status == 200 else 'not acknowledged'}"] += 1
            if not self._is_rightly_answered(act):
                yield Finding(_PROMISE, act.end, f"{act.order} of {act.patients} got {act.status}")
        homes = {site for mark in self._history.all(Mark) if mark.name == "volunteers" for site in mark.detail.split()}
        for call in self._history.all(RollCall):
            counts["withdrawals: answers checked"] += 1
            for patient in self._acts:
                hidden, is_listed = self._may_be_hidden(patient, call.start, call.end), patient in call.members
                if is_listed and False not in hidden:
                    yield Finding(_PROMISE, call.end, f"{call.snapshot} lists {patient}, who had withdrawn")
                elif is_listed and call.torn and homes <= set(call.sites):
                    yield Finding(_PROMISE, call.end, f"{call.snapshot} has only some events of {patient}")
                elif not is_listed and call.complete and not call.torn and True not in hidden:
                    yield Finding(_PROMISE, call.end, f"{call.snapshot} lacks {patient}, who was not withdrawn")

    def _is_rightly_answered(self, act: Consent) -> bool:
        erasures = [each for patient in act.patients for each in self._acts[patient] if each.order == "erase"]
        if act.order == "undo" and act.status == 200:
            return not any(each.status == 200 and each.end < act.start for each in erasures)
        if act.status == 409:
            is_too_late = act.order == "undo" and any(each.start < act.end for each in erasures)
            return is_too_late or self._may_be_overtaken(act)
        return act.status in (200, 503, NO_ANSWER, NOT_SENT)

    def _may_be_overtaken(self, act: Consent) -> bool:
        return any(
            (each.order == "undo") != (act.order == "undo") and each.start < act.end and act.start < each.end
            for each in self._history.all(Consent)
            if not set(each.patients).isdisjoint(act.patients)
        )

    def _may_be_hidden(self, patient: str, start: float, end: float) -> set[bool]:
        """An act that was refused or given up may still take effect, but not over one that began afterwards."""
        acts = [act for act in self._acts[patient] if act.start < end]
        done = [act for act in acts if act.status == 200 and act.end < start]
        if any(act.order == "erase" for act in done):
            return {True}
        last = max((act.start for act in done), default=-inf)
        unordered = last < self._ordered_from
        standing = [
            act for act in acts if act.end >= last or (unordered and (act.status == NO_ANSWER or act.order == "erase"))
        ]
        return {act.order != "undo" for act in standing} | (set() if done else {False})
