"""The reading clients: queries on the newest and on earlier snapshots, censuses and exports."""

import csv
import io
import json
import re
from collections.abc import Callable, Iterator
from itertools import islice
from random import Random
from zipfile import ZipFile

from ..changes import ChangeQueryMaker
from ..cluster import Cluster
from ..days import DatedQueryMaker
from ..eventfile import events_in
from ..exits import ExitQueryMaker, has_periods
from ..history import Answer, Export, History, Json, Query, UnnamedExport
from ..names import Names, censuses_for
from ..places import SiteQueryMaker
from ..queries import QueryMaker, StudyQueryMaker, text_of
from ..shortcuts import ExistenceQueryMaker
from ..spans import SpanQueryMaker
from .dense import dense_queries
from .writers import Writers

_QUERIES = 40
_STUDY_QUERIES = 20
_EXISTENCE_QUERIES = 10
_SPAN_QUERIES = 30
_EXIT_QUERIES = 30
_SITE_QUERIES = 15
_CHANGE_QUERIES = 12
_DATED_QUERIES = 15
_CENSUS_REACH = 400
DEFAULT_TIMEOUT_MS = 9000


class Readers:
    def __init__(self, cluster: Cluster, history: History, writers: Writers) -> None:
        self._cluster = cluster
        self._history = history
        self._writers = writers
        self._names = Names(history.header.tag)
        self._answered: list[tuple[Query, str]] = []
        self._incomplete: list[tuple[Query, str]] = []
        self._favourites: list[tuple[Query, str]] = []
        self._sites_of: dict[str, list[str]] = {}
        self._counted: set[str] = set()
        self.queries: list[Query] = []
        maker = QueryMaker(self._names, Random(history.header.seed), vocabulary=history.header.began_empty)
        for _ in range(_QUERIES):
            self.queries.append(self.note(maker.cohort()))
        study = StudyQueryMaker(self._names, Random(f"study {history.header.seed}"), history.header.began_empty)
        self.queries += [self.note(study.cohort()) for _ in range(_STUDY_QUERIES)]
        if len(writers.sites) > 1:
            self.queries.append(self.note(study.mixed_units(), mixes_units=True))
        random = Random(f"shortcuts {history.header.seed}")
        existence = ExistenceQueryMaker(self._names, random, history.header.began_empty)
        self.shortcuts = [self.note(existence.cohort(), shortcut="existence") for _ in range(_EXISTENCE_QUERIES)]
        self.shortcuts += [self.note(tree, shortcut=kind) for kind, tree in dense_queries(self._names, random)]

        if "details" not in history.header.lacks:
            spans = SpanQueryMaker(self._names, Random(f"spans {history.header.seed}"), history.header.began_empty)
            trees: Iterator[Json] = iter(spans.cohort, None)
            if "spans" in history.header.lacks:
                trees = (tree for tree in trees if not re.search("END OF|DURING", text_of(tree)))
            self.queries += [self.note(tree, shortcut="details") for tree in islice(trees, _SPAN_QUERIES)]
        if "sites" not in history.header.lacks:
            random = Random(f"sites {history.header.seed}")
            places = SiteQueryMaker(self._names, random, history.header.began_empty, writers.sites[:1])
            self.queries += [self.note(places.cohort(), shortcut="sites") for _ in range(_SITE_QUERIES)]
        if "values" not in history.header.lacks:
            changes = ChangeQueryMaker(self._names, Random(f"values {history.header.seed}"), history.header.began_empty)
            self.queries += [self.note(changes.cohort(), shortcut="values") for _ in range(_CHANGE_QUERIES)]
        if "days" not in history.header.lacks:
            days = DatedQueryMaker(self._names, Random(f"days {history.header.seed}"), history.header.began_empty)
            self.queries += [self.note(days.cohort(), shortcut="days") for _ in range(_DATED_QUERIES)]
        exits = ExitQueryMaker(self._names, Random(f"exits {history.header.seed}"), history.header.began_empty)
        wanted = _EXIT_QUERIES * ("exits" not in history.header.lacks)
        self.with_exits = [self.note(exits.cohort(), shortcut="exits") for _ in range(wanted)]

    def note(self, tree: Json, mixes_units: bool = False, shortcut: str = "") -> Query:
        query = Query(len(self._history.all(Query)), tree, text_of(tree), mixes_units, shortcut)
        self._history.add(query)
        return query

    def query(self, random: Random) -> None:
        self._ask_newest(random.choice(self.queries), random)

    def query_shortcut(self, random: Random) -> None:
        self._ask_newest(random.choice(self.shortcuts), random)

    def query_exits(self, random: Random) -> None:
        query = random.choice(self.with_exits)
        if not has_periods(query.tree) or random.random() < 0.3:
            return self._ask_newest(query, random)
        answer = self._post(self.gateway(random), query.text, DEFAULT_TIMEOUT_MS, None, ["periods"], query.number, [])
        return self._follow_up(query, answer)

    def query_and_wait(self, random: Random) -> None:
        query, wait_ms = random.choice(self.queries), random.choice([5000, 25_000])
        answer = self._post(
            self.gateway(random), query.text, 4000, None, ["members"], query.number, [], wait_ms=wait_ms
        )
        self._follow_up(query, answer)

    def query_as(self, role: str, token: str, random: Random) -> Answer:
        # These tokens lack the role that naming a site takes.
        query = random.choice([each for each in self.queries if ' AT "' not in each.text])
        options = ["members"] * (role == "members") + ["attrition"] * (random.random() < 0.25)
        answer = self._post(
            self.gateway(random), query.text, 4000, None, options, query.number, [], role=role, token=token
        )
        self._follow_up(query, answer)
        return answer

    def _ask_newest(self, query: Query, random: Random) -> None:
        self._follow_up(query, self.ask(query, random))

    def _follow_up(self, query: Query, answer: Answer) -> None:
        if "snapshot" not in answer.body:
            return
        snapshot = answer.body["snapshot"]["id"]
        self._sites_of[snapshot] = list(answer.body["snapshot"]["versions"])
        self._answered.append((query, snapshot))
        if answer.status != 200:
            self._incomplete.append((query, snapshot))
        if snapshot not in self._counted:
            self._counted.add(snapshot)
            newest = self._writers.newest
            for buckets in censuses_for(range(max(0, newest - _CENSUS_REACH), newest + 1)):
                self.census(snapshot, buckets, answer.node)

    def query_again(self, random: Random) -> None:
        """Asks an earlier snapshot, often a pinned one or one whose answer was incomplete."""
        earlier = (
            random.choice([self._incomplete, self._favourites, self._answered[-100:], self._answered]) or self._answered
        )
        if earlier:
            query, snapshot = random.choice(earlier)
            self.ask(query if random.random() < 0.7 else random.choice(self.queries), random, snapshot)

    def choose_favourite(self, random: Random) -> str:
        """Picks a snapshot to pin, and keeps coming back to it."""
        self._favourites.append(random.choice(self._answered[-30:]))
        return self._favourites[-1][1]

    def walk_away(self, random: Random) -> None:
        body = {"query": random.choice(self.queries).text}
        self._cluster.request(self.gateway(random), "POST", "/v1/queries", body, hang_up_at=1)

    def export_any(self, random: Random) -> None:
        site = random.choice(self._writers.sites)
        recent = [name for _, name in self._answered[-300:] if site in self._sites_of[name]]
        snapshot = random.choice(recent) if recent and random.random() < 0.5 else None
        self.export(site, random.choice(self._cluster.groups[site]), snapshot)

    def ask(self, query: Query, random: Random, snapshot: str | None = None) -> Answer:
        members_share = 0.7 if query.shortcut else 0.9
        options = [name for name, share in [("members", members_share), ("attrition", 0.25)] if random.random() < share]
        if "members" in options and random.random() < 0.25:
            options.append("index")
        timeout_ms = random.choice([4000, DEFAULT_TIMEOUT_MS])
        return self._post(self.gateway(random), query.text, timeout_ms, snapshot, options, query.number, [])

    def ask_on_cue(self, query: Query, gateway: str, await_cue: Callable[[], object]) -> Answer:
        return self._post(gateway, query.text, 4000, None, [], query.number, [], await_cue)

    def census(self, snapshot: str | None, buckets: list[int], gateway: str) -> Answer:
        text = self._names.census_text(buckets)
        return self._post(gateway, text, DEFAULT_TIMEOUT_MS, snapshot, ["members"], None, buckets)

    def export(self, site: str, node: str, snapshot: str | None) -> int:
        start = self._history.now()
        reply = self._cluster.request(
            node, "GET", "/v1/export" + (f"?snapshot={snapshot}" if snapshot else ""), None, 80
        )
        end = self._history.now()
        if reply.status == 200 and "halvern-snapshot" not in reply.headers:
            ids = [event.id for event in events_in(reply.content.decode(errors="replace"))]
            self._history.add(UnnamedExport(node, site, start, ids))
            return reply.status
        if reply.status == 200:
            header, *rows = reply.content.decode(errors="replace").splitlines()
            body = {
                "snapshot": reply.headers["halvern-snapshot"],
                "version": int(reply.headers["halvern-version"]),
                "csv": "\n".join([header, *(row for row in rows if self._names.any_event_id in row)]),
            }
        else:
            body = reply.json()
        self._history.add(Export(node, start, end, reply.status, body, site, snapshot))
        return reply.status

    def gateway(self, random: Random) -> str:
        return random.choice(self._cluster.groups["gateway"])

    def _post(
        self,
        node: str,
        text: str,
        timeout_ms: int,
        snapshot: str | None,
        options: list[str],
        query: int | None,
        buckets: list[int],
        await_cue: Callable[[], object] = lambda: None,
        role: str = "admin",
        token: str | None = None,
        wait_ms: int = 0,
    ) -> Answer:
        path, flags = ("/v1/cohorts", []) if "periods" in options else ("/v1/queries", options)
        request: Json = {"query": text, "timeoutMs": timeout_ms, **dict.fromkeys(flags, True)}
        if wait_ms:
            request["waitMs"] = wait_ms
        if snapshot:
            request["snapshot"] = snapshot
        start = self._history.now()
        reply = self._cluster.request(
            node, "POST", path, request, (timeout_ms + wait_ms) / 1000 + 4, token=token, await_cue=await_cue
        )
        end = self._history.now()
        body = _unzipped(reply.content) if "periods" in options and reply.status == 200 else reply.json()
        for prose in ("reading", "notes"):
            body.pop(prose, None)
        answer = Answer(
            node, start, end, reply.status, body, timeout_ms, snapshot, query, buckets, options, role, wait_ms
        )
        self._history.add(answer)
        return answer


def _unzipped(export: bytes) -> Json:
    """An export's record, with the rows of its table as `periods`."""
    with ZipFile(io.BytesIO(export)) as files:
        _, *rows = csv.reader(files.read("cohort.csv").decode().splitlines())
        return {**json.loads(files.read("cohort.json")), "periods": rows}
