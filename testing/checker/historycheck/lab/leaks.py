"""Promise 5, on disk: a site's event ids are in no other node's folder, and no log has an id or a patient."""

import os
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from ..names import Names


def find_leaks(names: Names, sites: list[str], folders: Mapping[Path, str], logs: list[Path]) -> Iterator[str]:
    """`folders` gives each data folder's group."""
    for folder, group in folders.items():
        foreign = [names.event_id(site) for site in sites if site != group]
        for file in _files_in(folder):
            yield from _search(file, foreign)
    for log in logs:
        yield from _search(log, [names.any_event_id, names.patient()])


def find_erased(erased: set[str], kept: str, folders: list[Path]) -> Iterator[str]:
    """A volunteer who was `kept` shows that the search can see names at all."""
    files = [file for folder in folders for file in _files_in(folder) if "set-aside" not in file.parts]
    for file in files:
        yield from _search(file, [_ending(name) for name in erased])
    if not any(any(_search(file, [_ending(kept)])) for file in files):
        yield f"no file has {kept}, who was not erased"


def _ending(volunteer: str) -> str:
    return volunteer.rpartition("-")[2]


def _files_in(folder: Path) -> Iterator[Path]:
    # Unlike rglob, this walk passes over folders that the running node removes meanwhile.
    for parent, _, files in os.walk(folder):
        yield from (Path(parent, file) for file in files)


def _search(file: Path, secrets: list[str]) -> Iterator[str]:
    with suppress(FileNotFoundError, IsADirectoryError):
        content = file.read_bytes()
        for secret in secrets:
            if (offset := content.find(secret.encode())) >= 0:
                yield f"{file} holds {content[max(0, offset - 60) : offset + 40]!r}"
