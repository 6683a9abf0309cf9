"""An answer's reports, against what brute force says that each member adds."""

from collections import Counter
from collections.abc import Collection, Iterator

from ..history import Answer, Json
from .counts import shows


def report_faults(answer: Answer, asked: list[Json], members: Collection[list[tuple[int, bool]]]) -> Iterator[str]:
    shown = answer.body.get("reports", [])
    if len(shown) != len(asked):
        yield f"{len(shown)} reports for {len(asked)}"
    for number, (report, row) in enumerate(zip(asked, shown, strict=False)):
        due = Counter(member[number] for member in members)
        held = sum(count for (_, holds), count in due.items() if holds)
        counts = {"count": held} if "guard" in report else {"people": len(members), "events": held}
        curve: Counter[tuple[int, bool]] = Counter()
        for day in row.get("curve", []):
            curve.update({(day["day"], True): day["events"], (day["day"], False): day["censored"]})
        has_curve = "outcome" in report and answer.role != "counts"
        if not all(shows(answer, row.get(name), count) for name, count in counts.items()):
            yield f"report {row}, and brute force finds {counts}"
        elif +curve != (due if has_curve else Counter()):
            yield f"report {row}, and brute force finds {sorted(due.items())}"
