"""The admin's commands, each repeated until it succeeds and noted as one act; and tokens and the audit trail."""

import hashlib
import json
import re
import secrets
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from ..cluster import Cluster
from ..history import CONSENT, Act, AuditTrail, Command, Finding, History, Json, TokenUse
from ..names import DAY, Names, iso
from ..queries import GROUP_CODE, PLAIN_CODES
from .late_acts import Copy, LateActs

_PATIENCE_SECONDS = 120
GAP_ACT = "rebuild-ledger"


class Admin:
    def __init__(self, cluster: Cluster, history: History, give_up: threading.Event) -> None:
        self._cluster = cluster
        self._history = history
        self._give_up = give_up
        self._names = Names(history.header.tag)
        self._group_members: list[str] = []
        self.keeps_one_vocabulary = False

    def load_vocabulary(self, random: Random, java_options: str = "") -> None:
        """Gives the one group of codes other members, so that UNDER depends on the snapshot's version."""
        if not (self.keeps_one_vocabulary and self._group_members):
            self._group_members = random.sample(PLAIN_CODES, 2)
        self.load_vocabulary_again(java_options)

    def load_vocabulary_again(self, java_options: str = "") -> None:
        members = self._group_members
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
            self.perform(act, "vocabulary", folder, java_options=java_options)

    def issue_and_revoke(self, nodes: list[str], random: Random) -> None:
        """Shows a new token to every node, and again the moment that its revocation has returned."""
        if token := self.issue("counts", random):
            self.show(token, nodes, revoked=False)
            if self.revoke(token, random):
                self.show(token, nodes, revoked=True)

    def revoke_before_a_copy(self, late: LateActs, random: Random) -> None:
        """The request that makes a token comes again after its revocation, or only then."""
        token, grant = new_token("counts")
        late.send(making := Copy("PUT", _path(token), grant), random)

        def opens() -> bool | None:
            node = random.choice(self._cluster.groups["gateway"])
            return {200: True, 401: False}.get(self._cluster.request(node, "GET", "/v1/token", token=token).status)

        if self.revoke(token, random):
            making.shows = opens

    def issue(self, role: str, random: Random, queries_per_day: int = 0) -> str | None:
        token, grant = new_token(role)
        grant |= {"queriesPerDay": queries_per_day} if queries_per_day else {}
        return token if self._about_token("PUT", token, random, grant) == 200 else None

    @staticmethod
    def name_of(token: str) -> str:
        return f"checker-{_hash(token)[:12]}"

    def revoke(self, token: str, random: Random) -> bool:
        """A ledger that has been rebuilt may never have heard of the token, which must then open nothing either."""
        while self._about_token("DELETE", token, random) not in (200, 404):
            if self._give_up.wait(0.25):
                return False
        return True

    def show(self, token: str, nodes: list[str], revoked: bool) -> None:
        def show_to(node: str) -> None:
            start = self._history.now()
            reply = self._cluster.request(node, "GET", "/v1/token", timeout=15 if revoked else 1, token=token)
            self._history.add(TokenUse(node, start, self._history.now(), reply.status, reply.json(), revoked))

        with ThreadPoolExecutor(len(nodes)) as clients:
            list(clients.map(show_to, nodes))

    def _about_token(self, method: str, token: str, random: Random, body: Json | None = None) -> int:
        node = random.choice(self._cluster.groups["ledger"])
        return self._cluster.request_in_turn(node, method, _path(token), body).status

    def read_audit_trail(self) -> None:
        start = self._history.now()
        for node in self._cluster.groups["ledger"]:
            entries, gaps, before = [], [], ""
            while (reply := self._cluster.request(node, "GET", f"/v1/audit?limit=1000{before}")).status == 200:
                page = reply.json()
                entries += [(each["number"], each["act"], each.get("snapshot", "")) for each in page["entries"]]
                gaps += [json.dumps(each) for each in page["entries"] if each["act"] == GAP_ACT]
                if not page.get("nextBefore"):
                    self._history.add(AuditTrail(start, entries, gaps))
                    return
                before = f"&before={page['nextBefore']}"
        self._history.add(Finding("audited", start, f"no ledger node gave the trail: {reply.status} {reply.json()}"))

    def perform(self, act: Act, *words: str | Path, java_options: str = "") -> None:
        """A demand for consent is met, and noted for the judge."""
        tried = self._history.now()
        until = tried + _PATIENCE_SECONDS
        while (done := self._cluster.command(*words, java_options=java_options)).returncode:
            refusal = Command(list(map(str, words)), tried, self._history.now(), done.returncode, done.stderr)
            if refusal.demands_consent and CONSENT not in words:
                self._history.add(refusal)
                words = (*words, CONSENT)
            if self._history.now() > until or self._give_up.wait(1):
                self._history.add(
                    Finding("admin", act.start, f"halvern {' '.join(map(str, words))}: {done.stderr[-400:]}")
                )
                break
            tried = self._history.now()
        if words[0] == "accept-loss" and "finish-recovery" in done.stdout:
            # No run has merges, other ids or deals, so there is no load to repeat first.
            self._finish_recovery(act)
        act.end, act.output = self._history.now(), done.stdout + done.stderr
        if versions := re.findall(r"version (\d[\d,]*)", done.stdout):
            act.version = int(versions[-1].replace(",", ""))
        # A site may have taken new writes by the time that `accept-loss` prints its version.
        if last_lost := re.search(r"Version (\d[\d,]*) and the others", done.stdout):
            act.version = int(last_lost[1].replace(",", "")) + 1
        self._history.add(act)

    def _finish_recovery(self, act: Act) -> None:
        start, words = self._history.now(), ["finish-recovery", "--site", act.site]
        done = self._cluster.command(*words)
        self._history.add(Command(words, start, self._history.now(), done.returncode, done.stdout + done.stderr))
        if done.returncode:
            self._history.add(Finding("admin", act.start, f"halvern finish-recovery: {done.stderr[-400:]}"))


def new_token(role: str) -> tuple[str, Json]:
    token = f"hv1_{secrets.token_urlsafe(32)}"
    # It outlasts any jump of a clock.
    return token, {"hash": _hash(token), "roles": [role], "expires": iso(int(time.time()) + 2000 * DAY)}


def _path(token: str) -> str:
    return f"/v1/admin/tokens/{Admin.name_of(token)}"


def _hash(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()
