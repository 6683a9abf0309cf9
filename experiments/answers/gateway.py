"""Asks a gateway, over one connection for each thread."""

import http.client
import json
import threading
from typing import Any
from urllib.parse import urlsplit


class Gateway:
    def __init__(self, url: str, token: str) -> None:
        self._address = urlsplit(url).netloc
        self._headers = {"Authorization": f"Bearer {token.strip()}"}
        self._local = threading.local()

    def ask(self, query: str, **options: bool) -> dict[str, Any]:
        if not hasattr(self._local, "connection"):
            self._local.connection = http.client.HTTPConnection(self._address)
        body = json.dumps({"query": query, **options}).encode()
        self._local.connection.request("POST", "/v1/queries", body, self._headers)
        return json.load(self._local.connection.getresponse())
