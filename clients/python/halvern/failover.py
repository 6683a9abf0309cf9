"""Nodes that stand in for each other. "Moving on" in docs/http.md states the rule, which all clients share."""

import io
import json
import socket
import ssl
import time
import uuid
import zipfile
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, as_completed, wait
from contextlib import ExitStack, closing, suppress
from email.message import Message
from http.client import HTTPConnection, HTTPException, HTTPResponse
from threading import Thread
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPHandler, HTTPSHandler, Request, build_opener

from halvern.credentials import hospital_token
from halvern.errors import HalvernError, IncompleteAnswer
from halvern.progress import Progress

_CHECK_AFTER_SECONDS = 0.5
_READY_SECONDS = 1
_PROGRESS_SECONDS = 2
_SLACK_SECONDS = 10
_PIECE_BYTES = 1 << 20
_SENT_PIECE_BYTES = 1 << 14
_SECONDS_PER_MEBIBYTE = 5


class Failover:
    """Gateways, or the replicas of `site`. A node that has failed is asked last from then on."""

    def __init__(
        self,
        urls: list[str],
        token: str,
        tls: Callable[[], ssl.SSLContext],
        timeout: float,
        on_progress: Callable[[Progress], None] | None,
        site: str | None = None,
    ) -> None:
        self._site = site
        self._hospital_token = None if site is None else hospital_token(site)
        self._on_progress = on_progress
        self._urls = urls
        self._token = token
        self._tls = tls
        self._timeout = timeout

    def send(
        self,
        path: str,
        request_within: Callable[[float], dict[str, Any] | None],
        load_wait: float = 0,
        *,
        key: str | None = None,
        method: str | None = None,
    ) -> bytes:
        """A refusal uses up the query's time, or an overload would multiply. A failure without a word does not."""
        load_deadline = time.monotonic() + load_wait
        untried, timeout = list(self._urls), self._timeout
        key = key or str(uuid.uuid4())  # It makes the copies of a request count as one.
        refusal: HalvernError | None = None
        while True:
            url, sent = untried.pop(0), time.monotonic()
            try:
                request = request_within(timeout)
                return self._send(method, url, path, request, key, untried, max(0, load_deadline - sent))
            except IncompleteAnswer:
                raise
            except HalvernError as error:
                if error.body.get("retry", "elsewhere") != "elsewhere":
                    raise
                self._urls = sorted(self._urls, key=url.__eq__)
                if "retry" in error.body:
                    refusal, timeout = error, timeout - (time.monotonic() - sent)
                if not untried or timeout <= self._timeout / 4:
                    raise refusal or error from error.__cause__

    def _send(
        self,
        method: str | None,
        url: str,
        path: str,
        request: dict[str, Any] | None,
        key: str,
        others: list[str],
        load_wait: float,
    ) -> bytes:
        body = None if request is None else json.dumps(request).encode()
        message = Request(url + path, body, {"Content-Type": "application/json", "Idempotency-Key": key}, method=method)
        message.add_unredirected_header("Authorization", "Bearer " + self._token)
        message.add_header("Halvern-Load-Wait-Ms", str(round(load_wait * 1000)))
        if self._site is not None:
            message.add_header("Halvern-Site", self._site)
        if self._hospital_token is not None:
            message.add_unredirected_header("Halvern-Hospital-Token", self._hospital_token)
        patience = (request or {}).get("waitMs", 0) / 1000 + self._timeout + _SLACK_SECONDS
        # The end of a large body may still wait in buffers, and a node works longer on it.
        patience += _SECONDS_PER_MEBIBYTE * len(body or b"") / (1 << 20)
        try:
            with closing(_Call(message, load_wait + patience, self._tls())) as call:
                heard, watch = 0, _Watch(url, key, self._tls, patience, self._on_progress)
                while not wait([call.reply], _CHECK_AFTER_SECONDS).done:
                    is_quiet = others and call.arrivals == heard
                    if is_quiet and not self._any_ready([url]) and self._any_ready(others) and call.arrivals == heard:
                        raise HTTPException("it is not ready")
                    watch.look(call, has_news=call.arrivals != heard)
                    heard = call.arrivals
                status, content = call.reply.result()
            # A reply that is cut in its head or by a proxy looks whole, but is neither a zip nor JSON.
            reply = {} if zipfile.is_zipfile(io.BytesIO(content)) else json.loads(content)
            if status < 300:
                return content
        except (OSError, HTTPException, json.JSONDecodeError, UnicodeDecodeError) as error:
            kind = "gateway" if self._site is None else "replica"
            raise HalvernError({"error": f"no {kind} answered at {url}: {error}"}) from error
        raise IncompleteAnswer(reply) if reply.get("status") == "incomplete" else HalvernError(reply)

    def _any_ready(self, urls: list[str]) -> bool:
        tls = self._tls()
        with ExitStack() as stack:
            calls = [stack.enter_context(closing(_Call(Request(url + "/ready"), _READY_SECONDS, tls))) for url in urls]
            replies = as_completed([call.reply for call in calls])
            return any(not reply.exception() and reply.result()[0] == 200 for reply in replies)


class _Watch:
    """Asks after a request now and then. A long wait is for a gateway that is busy, and not for one that is dead."""

    def __init__(
        self,
        url: str,
        key: str,
        tls: Callable[[], ssl.SSLContext],
        patience: float,
        on_progress: Callable[[Progress], None] | None,
    ) -> None:
        self._url, self._key, self._tls, self._patience, self._on_progress = url, key, tls, patience, on_progress
        self._asked = self._heard = time.monotonic()
        self._told = Progress()

    def look(self, query: "_Call", has_news: bool) -> None:
        if has_news:
            self._asked = self._heard = time.monotonic()
        if time.monotonic() - self._asked >= _PROGRESS_SECONDS:
            self._ask(query)
        if time.monotonic() - self._heard > self._patience and not query.reply.done():
            raise HTTPException("it has stopped answering")

    def _ask(self, query: "_Call") -> None:
        self._asked = time.monotonic()
        question = Request(self._url + "/health", headers={"Idempotency-Key": self._key})
        with closing(_Call(question, _PROGRESS_SECONDS, self._tls())) as call:
            wait([call.reply, query.reply], _PROGRESS_SECONDS, FIRST_COMPLETED)
        if call.headers is None:
            return
        self._heard = time.monotonic()
        stated = (call.headers.get(name, "") for name in ("Halvern-Place", "Halvern-Percent-Done"))
        progress = Progress(*(int(text) if text.isdecimal() else None for text in stated))
        if self._on_progress and progress not in (Progress(), self._told):
            self._told = progress
            self._on_progress(progress)


class _Call(HTTPSHandler, HTTPHandler):
    """One request, on a thread of its own. Closing it hangs up, which cancels a query on every node."""

    def __init__(self, request: Request, patience: float, tls: ssl.SSLContext) -> None:
        super().__init__(context=tls)
        self.reply: Future[tuple[int, bytes]] = Future()
        self.arrivals = 0
        self.headers: Message | None = None
        self._connections: list[HTTPConnection] = []
        Thread(target=self._run, args=(request, patience), daemon=True).start()

    def do_open(self, http_class: Callable[..., HTTPConnection], req: Request, **settings: Any) -> HTTPResponse:
        def connect(host: str, **all_settings: Any) -> HTTPConnection:
            self._connections.append(http_class(host, **all_settings))
            return self._connections[-1]

        opener: Callable[..., HTTPConnection] = connect
        return super().do_open(opener, req, **settings)

    def close(self) -> None:
        for connection in self._connections:
            if link := connection.sock:
                with suppress(OSError):
                    socket.socket.shutdown(link, socket.SHUT_RDWR)

    def _pieces(self, body: bytes) -> Iterator[bytes]:
        """A socket's time-out bounds each send as a whole, however steadily it goes."""
        for start in range(0, len(body), _SENT_PIECE_BYTES):
            yield body[start : start + _SENT_PIECE_BYTES]
            self.arrivals += 1

    def _run(self, request: Request, patience: float) -> None:
        if isinstance(body := request.data, bytes) and len(body) > _SENT_PIECE_BYTES:
            request.data = self._pieces(body)
            request.add_unredirected_header("Content-Length", str(len(body)))
        try:
            try:
                response = build_opener(self).open(request, timeout=patience)
            except HTTPError as refusal:
                response = refusal
            self.headers = response.headers
            with response, io.BytesIO() as content:
                while piece := response.read1(_PIECE_BYTES):
                    content.write(piece)
                    self.arrivals += 1
                self.reply.set_result((response.status, content.getvalue()))
        except Exception as error:
            self.reply.set_exception(error)
