"""A cluster as its users reach it: the command line, and HTTP with a token."""

import http.client
import json
import os
import select
import ssl
import subprocess
import time
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from .history import ABANDONED, NO_ANSWER, NOT_SENT, Json

_REUSE_SECONDS = 3
_MOST_IDLE_CONNECTIONS = 100


@dataclass
class Reply:
    status: int
    content: bytes = b""
    headers: Mapping[str, str] = field(default_factory=dict)
    failure: str = ""

    def json(self) -> Json:
        if self.status <= 0:
            return {"failure": self.failure}
        try:
            return dict(json.loads(self.content))
        except (ValueError, TypeError):
            return {"malformed": self.content[:200].decode(errors="replace")}


class Cluster:
    def __init__(self, halvern: Path, folder: Path, ca_file: Path | None = None) -> None:
        self.halvern = halvern
        self.folder = folder
        self.groups: dict[str, list[str]] = {}
        self.urls: dict[str, str] = {}
        self._idle: dict[str, deque[tuple[float, http.client.HTTPConnection]]] = {}
        self.token = (folder / "admin.token").read_text().strip()
        self.read_layout()
        self.tls = any(url.startswith("https:") for url in self.urls.values())
        self._context = (
            ssl.create_default_context(cafile=ca_file or folder / "secrets/tls/ca.crt") if self.tls else None
        )

    def read_layout(self) -> None:
        listing = self.command("status", "--json")
        if not listing.stdout:
            raise RuntimeError(f"halvern status failed: {listing.stderr}")
        groups: dict[str, list[str]] = {}
        for node in json.loads(listing.stdout)["nodes"]:
            groups.setdefault(node["site"] or node["role"], []).append(node["name"])
            self.urls[node["name"]] = node["url"]
            self._idle.setdefault(node["name"], deque())
        self.groups = groups

    def add_address(self, name: str, url: str) -> None:
        self.urls[name] = url
        self._idle[name] = deque()

    def command(
        self, *words: str | Path, timeout: float = 180, java_options: str = ""
    ) -> subprocess.CompletedProcess[str]:
        return run_halvern(self.halvern, *words, "--dir", self.folder, timeout=timeout, java_options=java_options)

    def nodes_of(self, sites: list[str]) -> list[str]:
        """The replicas of these sites, the ledger and the gateways."""
        return [node for group in [*sites, "ledger", "gateway"] for node in self.groups[group]]

    def status(self, node: str) -> Json:
        return self.request(node, "GET", "/v1/status", timeout=2).json()

    def serves(self, node: str) -> bool:
        return self.status(node).get("state") == "serving"

    def take_turn(self, node: str, timeout: float = 15) -> Reply:
        given = self.request(node, "POST", "/v1/admin/turns", timeout=timeout)
        return Reply(NOT_SENT, failure="it got no turn") if given.status in (NO_ANSWER, 503) else given

    def request_in_turn(self, node: str, method: str, path: str, body: Json | None, timeout: float = 15) -> Reply:
        """An admin's act. A node of release 0.4.0 gives no turns, and needs none."""
        given = self.take_turn(node, timeout)
        if given.status not in (200, 404):
            return given
        return self.request(node, method, path, body, timeout, turn=given.json().get("turn"))

    def request(
        self,
        node: str,
        method: str,
        path: str,
        body: Json | bytes | None = None,
        timeout: float = 15,
        hang_up_at: float | None = None,
        token: str | None = None,
        await_cue: Callable[[], object] = lambda: None,
        turn: str | None = None,
        key: str | None = None,
    ) -> Reply:
        """Sends once. With `hang_up_at`, sends only that share of the body and then closes the connection.

        `await_cue` runs between connecting and sending, so that many clients can send at one moment.
        """
        try:
            connection = self._connect(node, timeout)
        except OSError as error:
            return Reply(NOT_SENT, failure=repr(error))
        finally:
            await_cue()
        content = json.dumps(body).encode() if isinstance(body, dict) else body or b""
        headers = {
            "Authorization": f"Bearer {token or self.token}",
            "Content-Type": "application/json",
            "Content-Length": str(len(content)),
            **({"Halvern-Turn": turn} if turn else {}),
            **({"Idempotency-Key": key} if key else {}),
        }
        try:
            if hang_up_at is not None:
                connection.request(method, path, content[: int(len(content) * hang_up_at)], headers)
                connection.close()
                return Reply(ABANDONED)
            connection.request(method, path, content, headers)
            response = connection.getresponse()
            reply = Reply(response.status, response.read(), {k.lower(): v for k, v in response.getheaders()})
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Reply(NO_ANSWER, failure=repr(error))
        if connection.sock and len(self._idle[node]) < _MOST_IDLE_CONNECTIONS:
            self._idle[node].append((time.monotonic(), connection))
        else:
            connection.close()
        return reply

    def _connect(self, node: str, timeout: float) -> http.client.HTTPConnection:
        while connection := self._take_idle(node):
            closed_by_peer = select.poll()
            closed_by_peer.register(connection.sock, select.POLLIN)
            if not closed_by_peer.poll(0):
                connection.sock.settimeout(timeout)
                return connection
            connection.close()
        address = urlsplit(self.urls[node]).netloc
        connection = (
            http.client.HTTPSConnection(address, timeout=timeout, context=self._context)
            if self._context
            else http.client.HTTPConnection(address, timeout=timeout)
        )
        connection.connect()
        return connection

    def _take_idle(self, node: str) -> http.client.HTTPConnection | None:
        try:
            while True:
                since, connection = self._idle[node].pop()
                if time.monotonic() - since < _REUSE_SECONDS:
                    return connection
                connection.close()
        except IndexError:
            return None


def run_halvern(
    halvern: Path,
    *words: str | Path,
    timeout: float = 180,
    environment: Mapping[str, str] | None = None,
    group: int | None = None,
    java_options: str = "",
) -> subprocess.CompletedProcess[str]:
    """Runs a command. One that outlasts the timeout is killed, and has the exit code -9."""
    line = [str(halvern), *map(str, words)]
    variables = {"HALVERN_OPTS": "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData", **os.environ}
    variables["HALVERN_OPTS"] += f" {java_options}"
    variables.update(environment or {})
    try:
        return subprocess.run(
            line, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, env=variables, group=group
        )
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(line, -9, "", f"no end after {timeout} s")
