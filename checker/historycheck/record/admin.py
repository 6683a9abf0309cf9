"""The admin's commands, each repeated until it succeeds and noted as one act; and tokens and the audit trail."""

import hashlib
import re
import secrets
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from ..cluster import Cluster
from ..history import Act, AuditTrail, Finding, History, TokenUse
from ..names import DAY, Names, iso
from ..queries import GROUP_CODE, PLAIN_CODES

_PATIENCE_SECONDS = 120


class Admin:
    def __init__(self, cluster: Cluster, history: History, give_up: threading.Event) -> None:
        self._cluster = cluster
        self._history = history
        self._give_up = give_up
        self._names = Names(history.header.tag)

    def load_vocabulary(self, random: Random) -> None:
        """Gives the one group of codes other members, so that UNDER depends on the snapshot's version."""
        members = random.sample(PLAIN_CODES, 2)
        system = self._names.code("").removesuffix(":")
        with tempfile.TemporaryDirectory() as folder:
            concepts = [
                f"{number},name {code},{system},{code}" for number, code in enumerate([GROUP_CODE, *members], 1)
            ]
            header = "concept_id,concept_name,vocabulary_id,concept_code"
            Path(folder, "concept.csv").write_text("\n".join([header, *concepts]) + "\n")
            Path(folder, "concept_ancestor.csv").write_text("ancestor_concept_id,descendant_concept_id\n1,2\n1,3\n")
            act = Act("vocabulary", self._history.now())
            act.descendants = {self._names.code(GROUP_CODE): list(map(self._names.code, members))}
            self.perform(act, "vocabulary", folder)

    def issue_and_revoke(self, nodes: list[str], random: Random) -> None:
        """Shows a new token to every node, and again the moment that its revocation has returned."""
        token, ledger = f"hv1_{secrets.token_urlsafe(32)}", self._cluster.groups["ledger"]
        path = f"/v1/admin/tokens/checker-{secrets.token_hex(6)}"
        # It outlasts any jump of a clock.
        expires = iso(int(time.time()) + 2000 * DAY)
        grant = {"hash": hashlib.sha256(token.encode()).hexdigest(), "roles": ["counts"], "expires": expires}

        def show(node: str, revoked: bool) -> None:
            start = self._history.now()
            reply = self._cluster.request(node, "GET", "/v1/token", timeout=15 if revoked else 1, token=token)
            self._history.add(TokenUse(node, start, self._history.now(), reply.status, reply.json(), revoked))

        if self._cluster.request(random.choice(ledger), "PUT", path, grant).status != 200:
            return
        with ThreadPoolExecutor(len(nodes)) as clients:
            list(clients.map(lambda node: show(node, False), nodes))
            while self._cluster.request(random.choice(ledger), "DELETE", path).status != 200:
                if self._give_up.wait(0.25):
                    return
            list(clients.map(lambda node: show(node, True), nodes))

    def read_audit_trail(self) -> None:
        start = self._history.now()
        for node in self._cluster.groups["ledger"]:
            entries, before = [], ""
            while (reply := self._cluster.request(node, "GET", f"/v1/audit?limit=1000{before}")).status == 200:
                page = reply.json()
                entries += [(each["number"], each["act"], each.get("snapshot", "")) for each in page["entries"]]
                if not page.get("nextBefore"):
                    self._history.add(AuditTrail(start, entries))
                    return
                before = f"&before={page['nextBefore']}"
        self._history.add(Finding("audited", start, f"no ledger node gave the trail: {reply.status} {reply.json()}"))

    def perform(self, act: Act, *words: str | Path) -> None:
        until = self._history.now() + _PATIENCE_SECONDS
        while (done := self._cluster.command(*words)).returncode:
            if self._history.now() > until or self._give_up.wait(1):
                self._history.add(
                    Finding("admin", act.start, f"halvern {' '.join(map(str, words))}: {done.stderr[-400:]}")
                )
                break
        act.end, act.output = self._history.now(), done.stdout + done.stderr
        if versions := re.findall(r"version (\d[\d,]*)", done.stdout):
            act.version = int(versions[-1].replace(",", ""))
        self._history.add(act)
