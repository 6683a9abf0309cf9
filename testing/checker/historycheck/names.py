"""The names in a run's data, and the markers that show which writes a snapshot holds.

An acknowledgment only bounds the version in which a write appeared, and a write with no answer may appear at any time.
So write number n carries one more event, with the code of bucket n // 50 and the patient n % 2000. A *census* asks a
snapshot for the patients with some buckets' codes. The patients are reused so that most writes bring no new one.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from hashlib import sha256

from .history import Event

BUCKET_SIZE = 50
MARKER_PATIENTS = 2000
DAY = 86_400
FIRST_DAY = 1_577_836_800


@dataclass(frozen=True)
class Names:
    """Every name starts with the run's tag, so a run can share a cluster and its data can be searched for."""

    tag: str

    def event_id(self, site: str, name: object = "") -> str:
        return f"{self.tag}id-{site}-{name}"

    @property
    def any_event_id(self) -> str:
        return f"{self.tag}id-"

    def patient(self, number: object = "") -> str:
        return f"{self.tag}pt{number}"

    def code(self, name: str) -> str:
        return f"{self.tag.upper()}:{name}"

    @property
    def volunteers(self) -> list[str]:
        """The patients who withdraw. They have only consent codes, which no other query names.

        Each name ends in digits that no compression shortens, so that files can be searched for it.
        """
        return [self.patient(f"v{number}-{sha256(bytes([number])).hexdigest()[:12]}") for number in range(12)]

    def consent_code(self, name: str) -> str:
        return f"CONSENT-{self.tag}:{name}"

    def marker_patient(self, write: int) -> str:
        return f"{self.tag}m{write % MARKER_PATIENTS}"

    def marker(self, site: str, write: int) -> Event:
        code = self.code(f"W{write // BUCKET_SIZE}")
        return Event(self.event_id(site, f"w{write}"), 1, self.marker_patient(write), code, FIRST_DAY)

    def census_text(self, buckets: list[int]) -> str:
        return " OR ".join(f'"{self.code(f"W{bucket}")}"' for bucket in buckets)


def writes_in(buckets: Iterable[int]) -> list[int]:
    return [bucket * BUCKET_SIZE + offset for bucket in buckets for offset in range(BUCKET_SIZE)]


def censuses_for(writes: Iterable[int]) -> list[list[int]]:
    """Groups the writes' buckets so that no two in one census share their patients."""
    by_turn: dict[int, list[int]] = {}
    for bucket in sorted({write // BUCKET_SIZE for write in writes}):
        by_turn.setdefault(bucket * BUCKET_SIZE // MARKER_PATIENTS, []).append(bucket)
    return list(by_turn.values())


def iso(seconds: int) -> str:
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def seconds_of(text: str) -> int:
    return int(datetime.fromisoformat(text).timestamp())
