"""Writes a feed's events to one site."""

import datetime
import json
import math
import os
import time
import uuid
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from typing import Any

import numpy as np
import pandas as pd

from halvern.credentials import token_or_default, trust
from halvern.errors import HalvernError
from halvern.failover import Failover
from halvern.gathering import Gathering

# A replica answers a write within this time.
_WRITE_SECONDS = 10
_FIRST_PAUSE_SECONDS = 0.05
_LONGEST_PAUSE_SECONDS = 1


class GatheringWriter:
    """Gathers one site's events into larger requests, which cost the site far less. Any thread may use it.

    `url` is the address of each of the site's replicas. The token and the certificates are as for Gateway.
    An event waits up to `delay` seconds for others, and a request is retried for `retry_time` after its first failure.
    `own_ids` says that your own system chose the events' ids.
    """

    def __init__(
        self,
        site: str,
        url: str | Sequence[str],
        token: str | None = None,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        crl_file: str | os.PathLike[str] | None = None,
        own_ids: bool = False,
        delay: float = 0.5,
        retry_time: float = 60,
    ) -> None:
        urls = [each.rstrip("/") for each in ([url] if isinstance(url, str) else url)]
        if not urls:
            raise ValueError("give the addresses of the site's replicas")
        if not 0 <= delay <= 86_400:
            raise ValueError("the delay must be from 0 seconds to a day")
        tls = trust(ca_file, crl_file)
        self._replicas = Failover(urls, token_or_default(token), tls, _WRITE_SECONDS, None, site)
        self._said = {"ownIds": True} if own_ids else {}
        self._retry_time = retry_time
        self._gathering = Gathering(self._write, delay)

    def add(self, event: Mapping[str, Any], *more: Mapping[str, Any]) -> Future[int]:
        """Adds events that are saved together or not at all. It blocks while the writer is full.

        The receipt gives the site's version once they are acknowledged, or else raises the reason why they were not.
        Its callbacks run on the writer's thread, so they should be brief.
        If `add` raises, the events were not added. It raises UnsavedEvents once very many failures are unreported.
        """
        # The copy is what gets sent, whatever the caller does to the events later.
        text = json.dumps([_present(each) for each in (event, *more)], default=_plain, allow_nan=False)
        return self._gathering.add(json.loads(text), len(text))

    def flush(self) -> None:
        """Sends what has been added so far, and waits. Raises UnsavedEvents with every failure not yet raised."""
        self._gathering.flush(closes=False)

    def close(self) -> None:
        """Takes no more events, and does as `flush` does."""
        self._gathering.flush(closes=True)

    def __enter__(self) -> "GatheringWriter":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _write(self, events: list[dict[str, Any]]) -> int:
        deadline, pause = math.inf, _FIRST_PAUSE_SECONDS
        key = str(uuid.uuid4())  # By it, a refusal also holds for the tries that had no answer.
        while True:
            try:
                reply = self._replicas.send("/v1/events", lambda _: {"events": events} | self._said, key=key)
                return int(json.loads(reply)["version"])
            except HalvernError as error:
                deadline = min(deadline, time.monotonic() + self._retry_time)
                if error.body.get("retry") == "never" or time.monotonic() >= deadline:
                    raise
            time.sleep(pause)
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)


def _present(event: Mapping[str, Any]) -> dict[str, Any]:
    """A data frame's missing value counts as an empty cell of a file does, also among the tags."""
    return {
        key: _present(value) if isinstance(value, Mapping) else value
        for key, value in event.items()
        if not (pd.api.types.is_scalar(value) and pd.isna(value))
    }


def _plain(value: object) -> object:
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, np.floating):
        # Its shortest digits are what a file of it says. Widening its bits would make 5.7 into 5.6999998.
        return float(np.format_float_scientific(value))
    if isinstance(value, np.number | np.bool_):
        return value.item()
    raise TypeError(f"an event cannot hold a {type(value).__name__}")
