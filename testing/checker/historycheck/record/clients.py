"""The product's own clients, each a program that runs on through a fault, as a notebook or a feed does."""

import os
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ..cluster import Cluster
from ..history import ClientCall, History

Call = Callable[[], str]
_PAUSE_SECONDS = 0.3
_PACKAGES = Path(__file__).parents[4] / "clients"
_PYTHON = """
import sys
packages, authority, query, snapshot, *urls = sys.argv[1:]
sys.path.insert(0, packages + "/python")
import halvern
network = halvern.Gateway(urls, ca_file=authority or None)
for _ in sys.stdin:
    try:
        print(network.count(query, snapshot=snapshot).count, flush=True)
    except halvern.HalvernError as error:
        print(error, flush=True)
"""
_R = (
    'a <- commandArgs(TRUE); for (f in list.files(paste0(a[1], "/r/R"), full.names = TRUE)) source(f);'
    'network <- gateway(a[-(1:4)], ca_file = if (nzchar(a[2])) a[2]); input <- file("stdin", "r");'
    "while (length(readLines(input, 1))) writeLines(tryCatch("
    "format(count_cohort(network, a[3], snapshot = a[4])$count), halvern_error = conditionMessage))"
)


class Clients(ExitStack):
    def __init__(self, cluster: Cluster, history: History) -> None:
        super().__init__()
        self._cluster = cluster
        self._history = history
        self._calls: dict[str, tuple[Call, str]] = {}

    def add_writer(self, site: str) -> None:
        self._add("the Java client's write", [*self._java(), site], "saved")

    def add_readers(self, query: str, snapshot: str, count: int) -> None:
        cluster, due = self._cluster, str(count)

        def command() -> str:
            done = cluster.command("query", "--snapshot", snapshot, query)
            return done.stderr if done.returncode else done.stdout.split()[0].replace(",", "")

        self._calls["the command"] = command, due
        self._add("the Java client", [*self._java(), query, snapshot], due)
        authority = str(cluster.folder / "secrets/tls/ca.crt") * cluster.tls
        words = [str(_PACKAGES), authority, query, snapshot, *map(cluster.urls.__getitem__, cluster.groups["gateway"])]
        for name, starts, needs, program in [
            ("the Python package", [["python3", "-Bc"], ["/usr/bin/python3", "-Bc"]], "import pandas", _PYTHON),
            ("the R package", [["Rscript", "-e"]], "library(curl); library(jsonlite)", _R),
        ]:
            if start := next((start for start in starts if _works([*start, needs])), None):
                self._add(name, [*start, program, *words], due)
            else:
                self._history.mark("skipped", f"{name} needs `{needs}` to work")

    @contextmanager
    def calling(self) -> Iterator[None]:
        stopping = threading.Event()

        def keep_calling(name: str) -> None:
            call, due = self._calls[name]
            while not stopping.wait(_PAUSE_SECONDS):
                start, got = self._history.now(), call()
                self._history.add(ClientCall(name, start, self._history.now(), got, due))

        with ThreadPoolExecutor(len(self._calls)) as callers:
            endings = callers.map(keep_calling, self._calls)
            try:
                yield
            finally:
                stopping.set()
            list(endings)

    def _add(self, name: str, line: list[str], due: str) -> None:
        environment = {**os.environ, "HALVERN_TOKEN": self._cluster.token}
        pipe = subprocess.PIPE
        program = subprocess.Popen(line, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True, env=environment)
        self.enter_context(program)

        def call() -> str:
            print(file=program.stdin, flush=True)
            return next(iter(program.stdout or ()), "its program ended").strip()

        call()  # The program's start is not timed.
        self._calls[name] = call, due

    def _java(self) -> list[str]:
        """With the Java and the libraries that the nodes run on."""
        pid = self._cluster.request(self._cluster.groups["ledger"][0], "GET", "/v1/status").json()["pid"]
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        source, libraries = Path(__file__).with_name("Client.java"), words[words.index("-cp") + 1]
        return [words[0], "-XX:TieredStopAtLevel=1", "-cp", libraries, str(source), str(self._cluster.folder)]


def _works(line: list[str]) -> bool:
    try:
        return not subprocess.run(line, capture_output=True).returncode
    except OSError:
        return False
