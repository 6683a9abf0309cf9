"""An HTTP proxy between one command and the cluster. It loses a reply, and sends the command's requests again later."""

import re
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

_REQUEST_LINE = re.compile(rb"([A-Z]+) http://127\.0\.0\.1:(\d+)/")


class Middleman(ThreadingTCPServer):
    """`loses` is asked before the reply to each accepted change is passed on, until it has once said yes."""

    daemon_threads = True

    def __init__(self, loses: Callable[[], bool]) -> None:
        super().__init__(("127.0.0.1", 0), _Relay)
        self.loses = loses
        self.has_lost = False
        self.sent: list[tuple[int, list[bytes]]] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @property
    def java_options(self) -> str:
        return f"-Dhttp.proxyHost=127.0.0.1 -Dhttp.proxyPort={self.server_address[1]} -Dhttp.nonProxyHosts="

    def replay(self) -> None:
        """Ends the proxy, and sends each node once more all that the command sent it."""
        self.shutdown()
        self.server_close()
        for port, chunks in self.sent:
            with suppress(OSError), socket.create_connection(("127.0.0.1", port), timeout=1) as node:
                node.sendall(b"".join(chunks))
                while node.recv(1 << 16):
                    pass


class _Relay(BaseRequestHandler):
    server: Middleman

    def handle(self) -> None:
        if not (first := _REQUEST_LINE.match(self.request.recv(200, socket.MSG_PEEK))):
            return
        self._is_change = False
        chunks: list[bytes] = []
        self.server.sent.append((int(first[2]), chunks))
        with suppress(OSError), socket.create_connection(("127.0.0.1", int(first[2]))) as node:
            threading.Thread(target=self._forward, args=(node, chunks), daemon=True).start()
            while reply := node.recv(1 << 16):
                accepted = self._is_change and reply.startswith(b"HTTP/1.1 200")
                if accepted and not self.server.has_lost and self.server.loses():
                    self.server.has_lost = True
                    return
                self.request.sendall(reply)

    def _forward(self, node: socket.socket, chunks: list[bytes]) -> None:
        with suppress(OSError):
            while chunk := self.request.recv(1 << 16):
                if line := _REQUEST_LINE.match(chunk):
                    # Taking a turn changes nothing: it is the act's own reply that must be lost.
                    self._is_change = line[1] != b"GET" and not chunk.startswith(b"v1/admin/turns", line.end())
                chunks.append(chunk)
                node.sendall(chunk)
            node.shutdown(socket.SHUT_RDWR)
