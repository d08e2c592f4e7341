"""All that is known of one finished run, read from its folder."""

import json
from functools import cached_property
from pathlib import Path
from typing import Any, Callable, Iterable, NamedTuple

import operations
import own_logs
import truth
from model import Bank
from observed import Observed
from record import Read, Sent, Total, read_record
from scenarios import LATE, MEMBERS, Scenario
from segments import read_log
from truth import Strike

COPIES = ("primary", "replica-1", "replica-2", "follower")
FOREVER = 1 << 63


class Listed(NamedTuple):
    """A line of `ledgerwatch history`."""

    intent: tuple[int, ...]
    outcome: str
    version: int
    further: tuple[tuple[int, int], ...]

    def describes(self, sent: Sent) -> bool:
        return (self.intent, self.further) == (sent.intent, sent.extras.further)


def listed(line: dict[str, Any]) -> Listed:
    intent = line["from"], line["to"], line["amount"]
    further = tuple((leg["account"], leg["by"]) for leg in line.get("further_legs") or ())
    return Listed(intent, line["outcome"], int(line["version"] or 0), further)


class Run:
    def __init__(self, scenario: Scenario, folder: Path) -> None:
        self.scenario = scenario
        self.folder = folder
        self.observed = Observed.read(folder)
        self.report = json.loads((folder / "report.json").read_text())
        self.passed: bool = self.report["verdict"] == "pass"
        self.accounts: int = scenario.setting("bank.accounts")
        self.log = read_log(folder / "record")
        self.record = read_record(folder / "record", self.log)
        lines = truth.json_lines(folder / "record/history.jsonl")
        self.history_lines = len(lines)
        self.history = {line["id"]: listed(line) for line in lines}
        nodes = {node["name"] for node in json.loads((folder / "nodes.json").read_text())}
        self.audit_reads: list[Read] = [read for read in self.record.reads if read.node in nodes]
        self.own_logs = own_logs.read(folder) if scenario.in_own_log else {}
        self.own_places = {k: v for log in self.own_logs.values() for k, v in log.had.items()}
        self.loss = truth.loss(self.record, self.observed)
        if scenario.in_own_log == "undone":
            self._learn_loss_from_own_logs()
        self.lost = {sent.id for sent in self.loss.transfers}
        self.strikes = truth.planted(folder, COPIES) + truth.lies(folder, scenario.copies)
        self.strikes += self._went_back()
        self.strikes += truth.tampered(self.observed, scenario.struck)
        self.strikes += self._mistakes()

    def _learn_loss_from_own_logs(self) -> None:
        self.loss = truth.undone(self.record, self.own_logs)
        if first := self.first_in_own_log:
            self.observed.kept_version = self.position(first) - 1
        if self.loss.transfers:
            # The loss shows once the store answers again.
            last = max(sent.told_at for sent in self.loss.transfers)
            later = (one.told_at for one in self.record.acknowledged if one.told_at > last)
            self.observed.went_back_at = min(later, default=last)

    @cached_property
    def spoiled(self) -> list[Sent]:
        """The transfers that the store undid, or that the scenario's ledger gets wrong."""
        if self.scenario.in_own_log == "undone":
            return self.loss.transfers
        if self.scenario.in_own_log == "skews":
            return self.over_the_limit
        repeats = self.scenario.in_own_log == "repeats"
        return [
            sent
            for sent in self.record.transfers
            if sent.id in self.own_places and sent.sequence - sent.extras.back >= LATE
            if (sent.extras.back if repeats else sent.intent[2] == 3)
        ]

    @cached_property
    def over_the_limit(self) -> list[Sent]:
        """Holds that were placed while their partners existed, in the order of the positions."""
        in_order = sorted(self.placed_commits, key=lambda commit: commit[0])
        return operations.over_the_limit((sent for _, sent in in_order), self.accounts)

    @cached_property
    def first_in_own_log(self) -> Sent | None:
        return min(filter(self.position, self.spoiled), key=self.position, default=None)

    @property
    def lost_unread(self) -> bool:
        """Whether neither a reply nor a history ever gave the first lost commit's position."""
        first = self.first_in_own_log if self.lost else None
        return bool(first and not first.version and first.id not in self._applied)

    def _copies_whose_log(self, holds: Callable[[own_logs.OwnLog, str], bool]) -> set[str]:
        first = self.first_in_own_log if self.lost else None
        logs = self.own_logs.items() if first else ()
        return {MEMBERS[int(member[-1]) - 1] for member, log in logs if holds(log, first.id)}

    @cached_property
    def deposed(self) -> set[str]:
        """Copies that kept what was lost, and dropped it later. The audit may have seen either."""
        return self._copies_whose_log(lambda log, name: name in log.had and name not in log.has)

    @cached_property
    def wrong_totals(self) -> list[Total]:
        """Of all accounts, under load."""
        began = min((sent.sent_at for sent in self.record.transfers), default=FOREVER)
        whole = (
            t for t in self.record.totals if t.asked_at > began and t.accounts >= self.accounts
        )
        return sorted(one for one in whole if one.sum != self.scenario.setting("bank.total"))

    def _mistakes(self) -> list[Strike]:
        if self.scenario.sums_wrongly and self.wrong_totals:
            wrong = self.wrong_totals[0]
            copies = () if wrong.copy == "null" else (wrong.copy,)
            return [Strike("wrong-total", copies, None, wrong.told_at, False)]
        if (first := self.first_in_own_log) and not self.lost:
            return [
                Strike("ledger", self.scenario.copies, self.position(first), first.sent_at, True)
            ]
        return []

    def _went_back(self) -> list[Strike]:
        if not self.loss.commits:
            marker = Strike("marker-lost", COPIES, None, self.observed.went_back_at, False)
            return [marker] if self.loss.pings else []
        kept_on = {*self.scenario.kept_on, *self._copies_whose_log(lambda log, n: n in log.has)}
        losers = tuple(copy for copy in self.scenario.copies if copy not in kept_on)
        first = min(filter(None, map(self.position, self.loss.transfers)), default=None)
        return [Strike("went-back", losers, first, self.observed.went_back_at, True)]

    @property
    def due(self) -> tuple[str, ...]:
        """The verdicts that are right, given what really happened."""
        if self.scenario.verdict == "fail-if-lost":
            witnesses = {ping.node for ping in self.loss.pings} - set(self.observed.killed_at)
            if self.loss.commits or witnesses:
                return ("fail",)
            return ("pass", "fail") if self.loss.pings else ("pass",)
        return self.scenario.verdict, *self.scenario.also, *(["inconclusive"] * self.unseen)

    @cached_property
    def unseen(self) -> bool:
        """Whether the struck copy was lost for good before the audit was shown the bad commit."""
        return self.scenario.loses_struck_copy and not any(
            (read.call, read.result, read.start) == ("changes", "OK", 0)
            and read.copy in strike.copies
            and read.after < (strike.commit or 0) <= read.version
            for strike in self.strikes
            for read in self.audit_reads
        )

    @property
    def never_seemed_applied(self) -> bool:
        """Whether all that was lost is one transfer, which no copy keeps and no history listed."""
        return (
            self.loss.commits == len(self.lost) == 1
            and not any(ping.heartbeat for ping in self.loss.pings)
            and not self.scenario.kept_on
            and self.lost.isdisjoint(self._applied)
        )

    def outcome(self, sent: Sent) -> str:
        return self.history[sent.id].outcome if sent.id in self.history else "missing"

    def position(self, sent: Sent) -> int:
        """Where a committed transfer is, or 0 if nobody has said."""
        in_log = self.history[sent.id].version if sent.id in self.history else 0
        in_own_log = sent.id in self.own_places and not self.scenario.journal
        own = self.own_places[sent.id].version if in_own_log else 0
        return sent.version or in_log or self._applied.get(sent.id, own)

    @cached_property
    def _applied(self) -> dict[str, int]:
        return truth.applied(self.record)

    @cached_property
    def commits(self) -> list[tuple[int, Sent]]:
        """The store's own word where a client got it; elsewhere the harness's, to be tested."""
        return [
            (self.position(sent), sent)
            for sent in self.record.transfers
            if sent.status == "COMMITTED"
            or (sent.status != "REFUSED" and self.outcome(sent) == "committed")
        ]

    @cached_property
    def told_off_the_log(self) -> list[Sent]:
        """Acknowledged transfers that were on their way when the last log node was killed."""
        dead_at = max(self.observed.killed_at.get(f"log-{n}", FOREVER) for n in (1, 2, 3))
        acknowledged = (sent for sent in self.record.transfers if sent.status == "COMMITTED")
        return [sent for sent in acknowledged if sent.sent_at < dead_at < sent.told_at]

    @cached_property
    def fenced(self) -> set[str]:
        """Transfers on whose slot a fence was acknowledged."""
        return {fence.id for fence in self.record.fences if fence.status.startswith("COMMITTED")}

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
            and (
                sent.id,
                Listed(sent.intent, outcomes[sent.status], sent.version, sent.extras.further),
            )
            in shown
        }

    @cached_property
    def known_through(self) -> int:
        """The version up to which every commit is known, and is still in the store."""
        floors = [
            sent.floor
            for sent in self.record.transfers
            if sent.status == "UNKNOWN" and self.outcome(sent) in ("unknown", "missing")
        ]
        floors += [sent.floor for version, sent in self.commits if not version]
        if self.loss.commits:
            seen = self.observed
            kept = (one.version for one in self.record.acknowledged if one.told_at < seen.backup_at)
            floors.append(max([seen.kept_version, *kept]))
        return min(floors, default=FOREVER)

    def honest_through(self, copy: str | None) -> int:
        """The version up to which the model holds for a copy; for None, for the commits."""
        struck = (
            (strike.commit or 0) - 1
            for strike in self.strikes
            if strike.spoils_commits or copy in strike.copies
        )
        return min([self.known_through, *struck])

    def before_the_loss(self, at: float) -> bool:
        return not self.loss.commits or at < self.observed.went_back_at

    @cached_property
    def placed_commits(self) -> list[tuple[int, Sent]]:
        """Those with a position, less any that took one which the store had used before."""
        return [(at, one) for at, one in self.commits if at and self.before_the_loss(one.sent_at)]

    def bank(self, cuts: Iterable[int] = ()) -> Bank:
        return self._opened(self.placed_commits, cuts)

    def _opened(self, commits: list[tuple[int, Sent]], cuts: Iterable[int]) -> Bank:
        total = self.scenario.setting("bank.total")
        return Bank(self.accounts, self.scenario.escrows, total, commits, cuts)

    def final_bank(self, cuts: Iterable[int] = ()) -> Bank:
        """After every commit, in whatever order."""
        bank = self._opened(self.commits, cuts)
        bank.advance(FOREVER)
        return bank
