"""What a step can wait for, told from report.json and the run's folder."""

import json
import time
from pathlib import Path
from typing import Any, Callable, NamedTuple

from observed import Observed
from record import Batch, batches_so_far
from truth import instant

JUST_NOW_SECONDS = 0.5


class Now(NamedTuple):
    report: Any
    folder: Path
    seen: Observed


def _has_lines(file: Path) -> bool:
    return file.exists() and file.stat().st_size > 0


def _launched(folder: Path) -> bool:
    file = folder / "nodes.json"
    return file.exists() and all(node["alive"] for node in json.loads(file.read_text()))


def _millis_left(report: Any) -> int:
    return int(report["progress"]["planned_millis"] - report["progress"]["load_millis"])


def _faults_to_come(report: Any) -> bool:
    """Those that wait for the store prolong the load."""
    return report["faults_applied"] < sum(
        "after" in one for one in report["plan"].get("faults", [])
    )


def _seconds_since_load_began(report: Any) -> float:
    return time.time() - instant(report["load_started_at"])


def _duration(report: Any) -> float:
    return float(report["progress"]["planned_millis"] / 1000)


def _store_leaders(report: Any) -> set[str]:
    seen = report["story"]["leaders"]
    return {leader["node"] for leader in seen if leader["node"] and leader["to_millis"] > 0}


def _transfers(folder: Path) -> list[Batch]:
    files = folder.glob("record/worker-*.calls")
    return [batch for file in files for batch in batches_so_far(file) if batch.has_transfers]


def _just_now(at: float) -> bool:
    return time.time() - at < JUST_NOW_SECONDS


def _committed_since_the_backup(now: Now) -> bool:
    return any(one.committed and one.sent_at > now.seen.backup_at for one in _transfers(now.folder))


MOMENTS: dict[str, Callable[[Now], Any]] = {
    "launch": lambda now: _launched(now.folder),
    "leader": lambda now: now.report["progress"]["leader"],
    "load": lambda now: now.report["transfers"]["committed"],
    "seventh-second": lambda now: _seconds_since_load_began(now.report) >= 7,
    "last-second": lambda now: _seconds_since_load_began(now.report) >= _duration(now.report) - 1,
    "request": lambda now: any(_just_now(one.sent_at) for one in _transfers(now.folder)),
    "open-request": lambda now: not all(one.told_at for one in _transfers(now.folder)),
    "every-reply": lambda now: all(one.told_at for one in _transfers(now.folder)),
    "commit": _committed_since_the_backup,
    "new-store-leader": lambda now: len(_store_leaders(now.report)) > 1,
    "strike": lambda now: _has_lines(now.folder / "planted.jsonl"),
    "alarm": lambda now: now.report["violations"],
    "last-seconds": lambda now: _millis_left(now.report) <= 2500
    and not _faults_to_come(now.report),
    "closing": lambda now: now.report["progress"]["phase"] == "closing",
}
