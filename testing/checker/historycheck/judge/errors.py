"""Every refusal is clear: an expected status, a message, a stable code, and whether to try again."""

from collections import Counter
from collections.abc import Iterator

from ..history import (
    Answer,
    Attempt,
    Call,
    Command,
    Export,
    Finding,
    History,
    Query,
    Surge,
    TokenUse,
    Withdrawal,
    Write,
)
from .counts import is_refused_as_rare
from .eras import lost_names, may_be_forgotten
from .visibility import Visibility

_DOCUMENTED = {
    (400, "never"): ["bad_input", "unknown_parameter"],
    (401, "never"): ["unauthenticated"],
    (403, "never"): ["forbidden", "daily_limit"],
    (404, "never"): ["not_found"],
    (409, "never"): ["conflict", "source_changed"],
    (410, "never"): ["expired"],
    (413, "never"): ["too_large", "too_costly"],
    (500, "elsewhere"): ["internal"],
    (503, "elsewhere"): ["unavailable", "overloaded", "short_of_memory", "out_of_time", "no_ledger", "wrong_site"],
    (503, "here"): ["rate_limited"],
}
"""The status and `retry` that the manual gives each code."""


def check_statuses(history: History, seen: Visibility) -> Iterator[Finding]:
    """The clients send nothing malformed but one query, so whatever happens there are only these ways to answer."""
    allowed = {
        Attempt: (200, 202, 409),
        Withdrawal: (200, 409),
        Answer: (200, 404, 410),
        Export: (200, 404, 410),
        TokenUse: (200, 401),
    }
    mixing = {query.number for query in history.all(Query) if query.mixes_units}
    under = {query.number for query in history.all(Query) if "UNDER" in query.text}
    retired = history.act("retire-site")
    writes = {write.number: write for write in history.all(Write)}
    for call in history.all(Call):
        if isinstance(call, Answer) and call.status == 400 and "error" in call.body:
            no_vocabulary = call.query in under and may_be_forgotten(history, seen.made(call), call.end)
            # A token for counts may not learn that a few patients have a code, whatever its units.
            is_due = is_refused_as_rare(call) if call.role == "counts" else call.query in mixing
            if is_due or no_vocabulary:
                continue
        if (
            isinstance(call, Answer)
            and call.role != "admin"
            and call.status == 401
            and may_be_forgotten(history, 0, call.end)
        ):
            continue
        # A site that cluster.yaml does not name just now is rightly unknown.
        if isinstance(call, Attempt) and call.status == 400:
            named = writes[call.write].correction_sites if call.node else [writes[call.write].site]
            if not lost_names(history, call).isdisjoint(named):
                continue
        if retired and retired.start < call.end and 400 <= call.status < 500 and not isinstance(call, Answer):
            write = writes[call.write] if isinstance(call, Attempt) else None
            if call.node in history.header.groups[retired.site] or (
                write and retired.site in (write.site, *write.correction_sites)
            ):
                continue
        clear_refusal = call.status == 503 and ("error" in call.body or call.body.get("status") == "incomplete")
        if (
            call.status > 0
            and not clear_refusal
            and (call.status not in allowed[type(call)] or "malformed" in call.body)
        ):
            detail = f"{type(call).__name__} at {call.node or 'the command line'}: {call.status} {call.body}"
            yield Finding("refuses-clearly", call.end, detail)


def check_surges(history: History) -> Iterator[Finding]:
    """An overloaded node may refuse, but may not leave a client without a reply."""
    for surge in history.all(Surge):
        if unclear := Counter(status for status in surge.statuses if status not in (200, 503)):
            detail = f"of {len(surge.statuses)} {surge.what} at once at {surge.node}, some got {dict(unclear)}"
            yield Finding("refuses-clearly", surge.time, detail)


def check_error_codes(history: History) -> Iterator[Finding]:
    """Clients send a request again after anything but a 4xx, so `retry` has to agree with that rule."""
    meanings = {code: meaning for meaning, codes in _DOCUMENTED.items() for code in codes}
    for call in history.all(Call) if "error-codes" not in history.header.lacks else []:
        if "error" in call.body:
            code, retry = call.body.get("code"), call.body.get("retry", "")
            if not code or retry not in (["never"] if call.status < 500 else ["here", "elsewhere"]):
                yield Finding("error-codes", call.end, f"{call.node} gave {call.status} {call.body}")
            elif (before := meanings.setdefault(code, (call.status, retry))) != (call.status, retry):
                yield Finding(
                    "error-codes", call.end, f"{code} is {call.status, retry} at {call.node}, and was {before}"
                )


def check_second_starts(history: History) -> Iterator[Finding]:
    for command in history.all(Command):
        if command.shares_a_folder and not command.exit_code:
            yield Finding("one-process", command.end, f"{' '.join(command.words)} was not refused: {command.output}")
