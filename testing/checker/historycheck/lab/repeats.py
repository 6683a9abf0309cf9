"""Each change to a source or the vocabulary loses its reply and comes again late, with another change between."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ..history import Finding, Write
from ..names import BUCKET_SIZE
from .middleman import Middleman
from .scene import Scene


@contextmanager
def repeat_changes(scene: Scene) -> Iterator[None]:
    source, admin = _Source(scene), scene.recorder.admin
    source.overtaken("load", "unload")
    source.overtaken("replace", "replace")
    source.overtaken("unload", "replace")

    def load_another() -> bool:
        admin.load_vocabulary(scene.random)
        return True

    source.middlemen.append(Middleman(load_another))
    admin.load_vocabulary(scene.random, source.middlemen[-1].java_options)
    if not all(each.has_lost for each in source.middlemen):
        scene.history.add(Finding("checker", scene.history.now(), "a command's reply was not lost as planned"))
    for middleman in source.middlemen:
        middleman.replay()
    yield


class _Source:
    def __init__(self, scene: Scene) -> None:
        self.middlemen: list[Middleman] = []
        self._scene = scene
        self._writers = scene.recorder.writers
        self._name = f"repeated-{scene.random.getrandbits(30)}"
        self._loaded: int | None = None

    def overtaken(self, kind: str, later_kind: str) -> None:
        def overtake(write: Write) -> bool:
            if took_effect := self._took_effect(write):
                self._change(later_kind, None)
            return took_effect

        self._change(kind, overtake)

    def _change(self, kind: str, loses_reply: Callable[[Write], bool] | None) -> None:
        site, random = self._scene.group, self._scene.random
        events = [self._writers.content.fixed(site, random) for _ in range(20 * (kind != "unload"))]
        write = self._writers.note(site, kind, events, source=self._name, replaces=self._loaded)
        self._loaded = write.number if events else None
        options = ""
        if loses_reply:
            self.middlemen.append(Middleman(lambda: loses_reply(write)))
            options = self.middlemen[-1].java_options
        words = ["load", "--replace", "--yes"] if kind == "replace" else [kind]
        self._writers.run_command(write, *words, "--source", self._name, java_options=options)

    def _took_effect(self, write: Write) -> bool:
        """An unload has no marker, and shows in that its source's has gone."""
        readers, names = self._scene.recorder.readers, self._writers.names
        marked = write.number if write.events else write.replaces or 0
        census = readers.census(None, [marked // BUCKET_SIZE], readers.gateway(self._scene.random))
        return census.status == 200 and (names.marker_patient(marked) in census.body["members"]) == bool(write.events)
