"""What the driver saw from outside, saved beside the record."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Observed:
    """Times are seconds since the epoch, on the driver's own clock."""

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
    final_balances: list[str] = field(default_factory=list)  # members read with their own tools
    met_full_disk: list[str] = field(default_factory=list)  # nodes whose log says so
    history_status: int = 0
    replays: list[dict[str, Any]] = field(default_factory=list)  # one for each violation
    killed_at: dict[str, float] = field(default_factory=dict)  # when each node was last killed
    backup_at: float = 0  # when the store's folders were copied
    went_back_at: float = 0  # when the store was about to start on what was left of them
    kept_version: int = -1  # where its commit log then ended, if it is the reference store
    tampered_at: float = 0  # when the last deed was about to be done
    tampered_version: int = 0  # what it returned
    leaders: list[str] = field(default_factory=list)  # each lead auditor that was seen under load
    silent: list[str] = field(default_factory=list)  # nodes that it called down under load
    longest_lag: float = 0  # of the audit, by its own word
    collected: dict[str, Any] = field(default_factory=dict)  # "status" and "report" of `collect`
    warm_nodes: list[str] = field(default_factory=list)  # in a process that served the last seed
    campaign: dict[str, Any] = field(default_factory=dict)  # its "status" and "results"

    def save(self, folder: Path) -> None:
        (folder / "record/observed.json").write_text(json.dumps(asdict(self), indent=1))

    @classmethod
    def read(cls, folder: Path) -> "Observed":
        return cls(**json.loads((folder / "record/observed.json").read_text()))
