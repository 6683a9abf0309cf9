"""Gathers events into larger requests. The Java client's GatheringWriter follows the same rules."""

import os
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from itertools import count, takewhile
from threading import Condition, RLock, Thread, current_thread
from typing import Any, NamedTuple

from halvern.errors import Failure, HalvernError, UnsavedEvents

# Both are in bytes of JSON. The second bounds the events that await their outcome, and again those that have failed.
REQUEST_BYTES = 1 << 19
MOST_HELD_BYTES = 4 * REQUEST_BYTES
# The refusals that one event can bring on a whole request.
_OF_CONTENT = ("bad_input", "conflict", "too_large")


class _Addition(NamedTuple):
    events: list[dict[str, Any]]
    number: int
    # Its place among the bytes of the additions that were unsettled with it.
    start: int
    end: int
    time: float
    receipt: Future[int]


class Gathering:
    """One request is under way at a time, so events arrive in the order in which they were added.

    A KeyboardInterrupt can end a caller's method between any two calls. So `add` changes the state in one step, and
    all that the others need is read from that one queue.
    """

    def __init__(self, write: Callable[[list[dict[str, Any]]], int], delay: float) -> None:
        self._write, self._delay = write, delay
        # An interrupt cannot part a plain lock from its `with`, as it can a Condition.
        self._lock = RLock()
        self._changed = Condition(self._lock)
        self._unsettled: deque[_Addition] = deque()
        self._numbers = count()
        self._hurried = -1
        self._unreported: list[Failure] = []
        self._unreported_bytes = 0
        self._is_closed = False
        self._process = os.getpid()
        self._sender = Thread(target=self._send_until_closed, name="halvern-writer", daemon=True)
        self._sender.start()

    def add(self, events: list[dict[str, Any]], size: int) -> Future[int]:
        self._require_own_process()
        receipt: Future[int] = Future()
        receipt.set_running_or_notify_cancel()  # An event cannot be taken back.
        is_callback = current_thread() is self._sender
        with self._lock:
            # A callback would wait for room that only its own thread can make.
            self._changed.wait_for(lambda: is_callback or self._is_closed or self._held_bytes() < MOST_HELD_BYTES)
            if self._is_closed:
                raise ValueError("the writer is closed")
            if self._unreported_bytes >= MOST_HELD_BYTES:
                # An exception in a callback reaches nobody, so the list must stay for the next caller.
                if is_callback:
                    raise RuntimeError("too many failures are unreported; call flush")
                self._report_failures()
            if not self._unsettled or self._held_bytes() + size >= REQUEST_BYTES:
                self._changed.notify_all()
            start = self._unsettled[-1].end if self._unsettled else 0
            number = next(self._numbers)
            self._unsettled.append(_Addition(events, number, start, start + size, time.monotonic(), receipt))
        return receipt

    def flush(self, *, closes: bool) -> None:
        self._require_own_process()
        if current_thread() is self._sender:
            raise RuntimeError("a receipt's callback cannot wait for the writer")
        with self._lock:
            self._changed.notify_all()
            self._is_closed |= closes
            last = self._hurried = next(self._numbers)
            self._changed.wait_for(lambda: not self._unsettled or self._unsettled[0].number > last)
            self._report_failures()

    def _require_own_process(self) -> None:
        if os.getpid() != self._process:
            raise RuntimeError("this writer was opened before a fork, and cannot send here; open one in each process")

    def _held_bytes(self) -> int:
        return self._unsettled[-1].end - self._unsettled[0].start if self._unsettled else 0

    def _report_failures(self) -> None:
        if failures := self._unreported:
            unsaved, cause = UnsavedEvents(failures), failures[0].reason
            self._unreported, self._unreported_bytes = [], 0
            raise unsaved from cause

    def _send_until_closed(self) -> None:
        while request := self._next_request():
            self._send(request)

    def _next_request(self) -> list[_Addition]:
        """It is empty once the writer is closed and nothing is left."""
        with self._lock:
            while (seconds := self._seconds_until_due()) is None or seconds > 0:
                self._changed.wait(seconds)
            return list(takewhile(lambda each: each.start - self._unsettled[0].start < REQUEST_BYTES, self._unsettled))

    def _seconds_until_due(self) -> float | None:
        if not self._unsettled:
            return 0 if self._is_closed else None
        first = self._unsettled[0]
        if first.number < self._hurried or self._held_bytes() >= REQUEST_BYTES:
            return 0
        return first.time + self._delay - time.monotonic()

    def _send(self, request: list[_Addition]) -> None:
        """A refused request saves nothing, so it is halved until the events at fault stand alone."""
        outcome = self._try(request)
        if isinstance(outcome, HalvernError) and outcome.code in _OF_CONTENT and len(request) > 1:
            self._send(request[: len(request) // 2])
            self._send(request[len(request) // 2 :])
            return
        # The receipts come first, so that all of them are done when a flush returns.
        for addition in request:
            # A callback that exits or is cancelled would end only this thread, and leave every caller waiting.
            with suppress(BaseException):
                if isinstance(outcome, Exception):
                    addition.receipt.set_exception(outcome)
                else:
                    addition.receipt.set_result(outcome)
        with self._lock:
            for _ in request:
                self._unsettled.popleft()
            if isinstance(outcome, Exception):
                self._unreported += [Failure(addition.events, outcome) for addition in request]
                self._unreported_bytes += request[-1].end - request[0].start
            self._changed.notify_all()

    def _try(self, request: list[_Addition]) -> int | Exception:
        try:
            return self._write([event for addition in request for event in addition.events])
        except Exception as reason:
            # Its frames would keep the whole request alive for as long as one failure is.
            return reason.with_traceback(None)
