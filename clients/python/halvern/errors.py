"""What is raised in place of a cohort or an acknowledgment, and warned of beside a cohort."""

from typing import Any, NamedTuple


class HalvernError(RuntimeError):
    """A refusal, or a node that did not answer. `code` is stable, and `body` is the whole reply."""

    def __init__(self, body: dict[str, Any]) -> None:
        super().__init__(body)
        self.body = body
        self.code: str | None = body.get("code")

    def __str__(self) -> str:
        place = f"line {self.body['line']}, column {self.body['column']}: " if "line" in self.body else ""
        return f"{place}{self.body['error']}"


class IncompleteAnswer(HalvernError):
    """Some sites did not answer. If `can_be_finished`, ask again with `snapshot` once they are back."""

    def __init__(self, body: dict[str, Any]) -> None:
        super().__init__(body)
        self.missing_sites: list[str] = body["missingSites"]
        # A list of recruits comes with no snapshot and no bounds.
        self.snapshot: str = body.get("snapshot", {}).get("id", "")
        self.can_be_finished: bool = body.get("canBeFinished", False)
        # A blurred low count is text.
        self.at_least: int = body["certainCount"] if isinstance(body.get("certainCount"), int) else 0
        self.at_most: int | None = body.get("maxCount")

    def __str__(self) -> str:
        if "certainCount" not in self.body:
            return f"no answer from {', '.join(self.missing_sites)}"
        most = "" if self.at_most is None else f" and at most {self.at_most}"
        return f"no answer from {', '.join(self.missing_sites)}; the cohort has at least {self.at_least}{most}"


class Failure(NamedTuple):
    """The events of one `add`. Unless a site refused them for good, they may have been saved all the same."""

    events: list[dict[str, Any]]
    reason: Exception


class UnsavedEvents(RuntimeError):
    """The events that a writer could not get acknowledged, in the order in which they were added."""

    def __init__(self, failures: list[Failure]) -> None:
        # Unpickling, as between the processes of a pool, passes these arguments again.
        super().__init__(failures)
        self.failures = failures

    def __str__(self) -> str:
        count = sum(len(failure.events) for failure in self.failures)
        some = "1 event was" if count == 1 else f"{count} events were"
        return f"{some} not acknowledged; the first reason: {self.failures[0].reason}"

    def __repr__(self) -> str:
        """The default would put the events into logs."""
        return f"UnsavedEvents({str(self)!r})"


class HalvernWarning(UserWarning):
    """A code that matched nothing, or a note on what in the data could surprise the query."""
