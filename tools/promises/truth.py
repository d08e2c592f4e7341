"""What really went wrong in a run, from the store's record of its strikes and from ours."""

import json
import math
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from deeds import UNPLACED
from observed import Observed
from own_logs import OwnLog
from record import Acknowledgement, Record, Sent, named_by


class Strike(NamedTuple):
    bug: str
    copies: tuple[str, ...]
    commit: int | None  # the first bad one
    visible_at: float
    spoils_commits: bool  # the balances that later transfers read may be wrong
    placed: bool = True  # `commit` is known, or it is known that there is none


class Loss(NamedTuple):
    """What clients were told of, and the store no longer had when it came back."""

    commits: int  # heartbeats and fences too
    transfers: list[Sent]
    in_flight: list[Sent]  # committed, and nothing shows whether before the backup or after it
    pings: set[Acknowledgement]  # not among the commits: only their writers know of them


def json_lines(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


def instant(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def planted(folder: Path, copies: tuple[str, ...]) -> list[Strike]:
    return [
        Strike(
            line["bug"],
            (line["copy"],) if line["copy"] else copies,
            int(line["version"]) if line["version"] else None,
            instant(line["visible_at"]),
            line["copy"] in (None, "primary"),
        )
        for line in json_lines(folder / "planted.jsonl")
    ]


def lies(folder: Path, copies: tuple[str, ...]) -> list[Strike]:
    """Those that Liar.java has told."""
    told = (file.name.split(".") for file in folder.glob("record/lie/*.*.*"))
    return [
        Strike(f"dropped-{what}", copies if copy == "all" else (copy,), None, int(at) / 1000, False)
        for what, copy, at in sorted(told, key=lambda words: words[2])
    ]


def tampered(seen: Observed, copies: tuple[str, ...]) -> list[Strike]:
    placed = seen.tampered_version != UNPLACED
    commit = seen.tampered_version if seen.tampered_version > 0 else None
    strike = Strike("tampered", copies, commit, seen.tampered_at, "primary" in copies, placed)
    return [strike] if copies and seen.tampered_at else []


def loss(record: Record, seen: Observed) -> Loss:
    def gone(version: int, told_at: float) -> bool:
        return version > seen.kept_version and seen.backup_at < told_at < seen.went_back_at

    commits = [commit for commit in record.acknowledged if gone(commit.version, commit.told_at)]
    pings = {commit for commit in commits if commit.is_ping}
    told = [t for t in record.transfers if t.status == "COMMITTED" and gone(t.version, t.told_at)]
    found = {
        fence.id
        for fence in record.fences
        if fence.status == "COMMITTED"
        and fence.intent[0] > fence.sequence
        and gone(fence.version, fence.told_at)
    }
    settled = [sent for sent in record.transfers if sent.status == "UNKNOWN" and sent.id in found]
    positions = applied(record) if settled else {}
    before = (one.version for one in record.acknowledged if one.told_at < seen.backup_at)
    kept = max([seen.kept_version, *before])
    # Only the reference store says where its log ended.
    lost_from = min((one.version for one in commits if one.version), default=math.inf)
    lost_from = seen.kept_version + 1 if seen.kept_version >= 0 else lost_from

    def is_lost(sent: Sent) -> bool:
        least = positions.get(sent.id, sent.floor + 1)
        return least >= lost_from or sent.sent_at > seen.backup_at > 0

    def is_kept(sent: Sent) -> bool:
        return 0 < positions.get(sent.id, 0) <= kept

    settled = [sent for sent in settled if not is_kept(sent)]
    return Loss(
        len(commits) - len(pings),
        told + [sent for sent in settled if is_lost(sent)],
        [sent for sent in settled if not is_lost(sent)],
        pings,
    )


def undone(record: Record, logs: dict[str, OwnLog]) -> Loss:
    """What was acknowledged, or found committed by a fence, and is not in two members' logs."""
    holders = Counter(name for log in logs.values() for name in set(log.has))
    fences = (fence for fence in record.fences if fence.status == "COMMITTED")
    found = {fence.id for fence in fences if fence.intent[0] > fence.sequence}
    told = (sent for sent in record.transfers if sent.status == "COMMITTED" or sent.id in found)
    gone = [sent for sent in told if holders[sent.id] < 2]
    return Loss(len(gone), gone, [], set())


def applied(record: Record) -> dict[str, int]:
    """Where the store's history showed each transfer."""
    receipts = (text.replace("%20", " ").split(",") for text in record.applied)
    return {name: int(at) for at, key, text in receipts if (name := named_by(int(key), text))}
