"""All that is known of one finished run, read from its folder."""

import json
from dataclasses import asdict, dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from model import Bank
from record import Read, Sent, read_record
from scenarios import Scenario
from segments import read_log

COPIES = ("primary", "replica-1", "replica-2", "follower")
FOREVER = 1 << 63


@dataclass
class Observed:
    """What the driver saw from outside. Times are seconds since the epoch, on its own clock."""

    exit_status: int | None = None  # None if the run had to be ended for it
    seconds: float = 0
    load_average: float = 0
    steps_done: int = 0
    early_pass: bool = False  # the report said "pass" before the run had ended
    left_behind: list[int] = field(default_factory=list)
    verified: dict[str, list[int]] = field(default_factory=dict)  # every claim, for each copy
    reported_at: float | None = None
    named_at: dict[str, float] = field(default_factory=dict)  # by commit
    balances: dict[str, int] = field(default_factory=dict)  # the version read, for each copy
    met_full_disk: list[str] = field(default_factory=list)  # nodes whose log says so
    history_status: int = 0
    replays: list[dict[str, Any]] = field(default_factory=list)  # one for each violation

    def save(self, folder: Path) -> None:
        (folder / "record/observed.json").write_text(json.dumps(asdict(self), indent=1))


class Listed(NamedTuple):
    """A line of `ledgerwatch history`."""

    intent: tuple[int, ...]
    outcome: str
    version: int


def _json_lines(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []


def listed(line: dict[str, Any]) -> Listed:
    intent = line["from"], line["to"], line["amount"]
    return Listed(intent, line["outcome"], int(line["version"] or 0))


class Run:
    def __init__(self, scenario: Scenario, folder: Path) -> None:
        self.scenario = scenario
        self.folder = folder
        self.observed = Observed(**json.loads((folder / "record/observed.json").read_text()))
        self.report = json.loads((folder / "report.json").read_text())
        self.passed: bool = self.report["verdict"] == "pass"
        self.accounts: int = scenario.setting("bank.accounts")
        self.strikes = _json_lines(folder / "planted.jsonl")
        self.log = read_log(folder / "record")
        self.record = read_record(folder / "record", self.log)
        lines = _json_lines(folder / "record/history.jsonl")
        self.history_lines = len(lines)
        self.history = {line["id"]: listed(line) for line in lines}
        nodes = {node["name"] for node in json.loads((folder / "nodes.json").read_text())}
        self.audit_reads: list[Read] = [read for read in self.record.reads if read.node in nodes]

    def outcome(self, sent: Sent) -> str:
        return self.history[sent.id].outcome if sent.id in self.history else "missing"

    @cached_property
    def commits(self) -> list[tuple[int, Sent]]:
        """The store's own word where a client got it; elsewhere the harness's, to be tested."""
        commits = []
        for sent in self.record.transfers:
            if sent.status == "COMMITTED":
                commits.append((sent.version, sent))
            elif sent.status != "REFUSED" and self.outcome(sent) == "committed":
                commits.append((self.history[sent.id].version, sent))
        return commits

    @cached_property
    def disputed(self) -> set[str]:
        """Transfers whose answer came too late for the log, and is shown beside the log's word."""
        shown = [
            (line["id"], listed(line))
            for violation in self.report["violations"]
            for line in violation["transfers"]
        ]
        outcomes = {"COMMITTED": "committed", "REFUSED": "aborted"}
        return {
            sent.id
            for answer in self.record.late_answers
            for sent in answer.transfers
            if sent.status in outcomes
            and outcomes[sent.status] != self.outcome(sent)
            and (sent.id, Listed(sent.intent, outcomes[sent.status], sent.version)) in shown
            and (sent.id, self.history.get(sent.id)) in shown
        }

    @cached_property
    def known_through(self) -> int:
        """The version up to which no transfer that is still in doubt can have committed."""
        floors = (
            sent.floor
            for sent in self.record.transfers
            if sent.status == "UNKNOWN" and self.outcome(sent) in ("unknown", "missing")
        )
        return min(floors, default=FOREVER)

    def honest_through(self, copy: str | None) -> int:
        """The version up to which the model holds for a copy; for None, for the commits."""
        struck = (
            int(strike["version"] or 0) - 1
            for strike in self.strikes
            if strike["copy"] in (None, "primary", copy)
        )
        return min([self.known_through, *struck])

    def bank(self, cuts: tuple[int, ...] = ()) -> Bank:
        return Bank(self.accounts, self.scenario.setting("bank.total"), self.commits, cuts)
