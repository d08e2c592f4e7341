"""Shows that each check can fail: it gets a real run in which one thing has been altered.

python3 tools/promises --short --out DIR
python3 tools/promises/test_doctored.py DIR

With --managed, --operations or --warm for --short, and after DIR, it does so for the checks that
only those runs meet.
"""

import json
import re
import shutil
import sys
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

import truth
from checks import CHECKS
from checks.operations import rules_of_operations
from checks.recovery import gaps_between_transfers
from observed import Observed
from operations import ended
from record import MARKERS, Acknowledgement, Record, Sent
from run import COPIES, Run
from scenarios import SHORT, Scenario, named, steps

CALLS = "record/*.calls"
HISTORY = "record/history.jsonl"
OBSERVED = "record/observed.json"
OWN_LOGS = "record/own-logs.json"
REPORT = "report.json"
RUNS = Path(sys.argv[1])


class Doctored(unittest.TestCase):
    scenario: Scenario
    honest: Run

    @classmethod
    def setUpClass(cls) -> None:
        cls.honest = Run(cls.scenario, RUNS / cls.scenario.name)
        problems = [problem for _, _, check in CHECKS for problem in check(cls.honest)]
        if problems:
            raise AssertionError(f"the run is wrong before it is doctored: {problems[0]}")

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()), "run")
        skip = shutil.ignore_patterns("data", "logs", "state")
        shutil.copytree(self.honest.folder, self.folder, ignore=skip)

    def breaks(self, column: str, words: str) -> None:
        check = next(check for name, _, check in CHECKS if name == column)
        self.assertIn(words, "\n".join(check(Run(self.scenario, self.folder))))

    def edit(self, files: str, pattern: str, replacement: str) -> None:
        for file in self.folder.glob(files):
            file.write_text(re.sub(pattern, replacement, file.read_text(), flags=re.MULTILINE))

    def put(self, file: str, path: str, value: Any) -> None:
        document = inner = json.loads((self.folder / file).read_text())
        *way, last = (int(word) if word.isdigit() else word for word in path.split("."))
        for key in way:
            inner = inner[key]
        inner[last] = value
        (self.folder / file).write_text(json.dumps(document))

    def transfer(self, status: str, outcome: str) -> Sent:
        transfers = self.honest.record.transfers
        return next(t for t in transfers if (t.status, self.honest.outcome(t)) == (status, outcome))

    def relist(self, sent: Sent, outcome: str, version: int | None = None) -> None:
        ending = f'"outcome":"{outcome}","version":{json.dumps(version and str(version))}}}'
        self.edit(HISTORY, f'("id":"{sent.id}".*)"outcome".*', rf"\1{ending}")


class Pass(Doctored):
    scenario = SHORT[0]

    def test_sent_one_batch_too_early(self) -> None:
        self.edit(CALLS, r"((?:^\d+ disk .*\n)+)(\d+ sent .*\n)", r"\2\1")
        self.breaks("1", "when 0 log nodes had written it")

    def test_on_one_disk(self) -> None:
        self.edit(CALLS, r"^\d+ disk log-[23].*\n", "")
        self.breaks("1", "when 1 log nodes had written it")

    def test_frames_that_fail_their_checksum(self) -> None:
        for file in self.folder.glob("record/log-[12].*.segment"):
            file.write_bytes(bytes(4) + file.read_bytes()[4:])
        self.breaks("1", "log nodes had written it")

    def test_another_amount_than_was_logged(self) -> None:
        self.edit(CALLS, r"%205$", "%204")
        self.breaks("1", "was logged as")

    def test_sent_twice(self) -> None:
        self.edit(CALLS, r"^\d+ sent .*\n", r"\g<0>\g<0>")
        self.breaks("1", "was sent twice")

    def test_chain_that_follows_nothing(self) -> None:
        self.edit(CALLS, r"^(\d+ sent \d+ )", r"\1+")
        self.breaks("1", "a chained write expects")

    def test_missing_from_history(self) -> None:
        self.edit(HISTORY, f'.*"{self.transfer("REFUSED", "aborted").id}".*\n', "")
        self.breaks("1", "is not in history")

    def test_invented_commit(self) -> None:
        self.edit(HISTORY, r'"id":"w(.*"committed")', r'"id":"w99\1')
        self.breaks("1", "was never sent")

    def test_page_from_another_version(self) -> None:
        self.edit(CALLS, r"( scan follower OK(?: \d+){4}) 0", r"\1 1")
        self.breaks("2", "from another version")

    def test_copy_read_at_a_version_of_its_own(self) -> None:
        self.edit(CALLS, r"( scan follower OK \d+ \d+)", r"\g<1>0")
        self.breaks("2", "not read whole at it")

    def test_history_that_nobody_read(self) -> None:
        self.edit(CALLS, "changes replica-1 OK", "changes replica-1 COLLECTED")
        self.breaks("5", "unread")

    def test_gap_that_the_copy_never_had(self) -> None:
        self.scenario = replace(self.scenario, replaced=("replica-1",))
        self.edit(CALLS, r"^\d+ changes replica-1 .*\n", "")
        self.put(REPORT, "not_checked", ["replica-1 had no history from version 0 to 99999999"])
        self.breaks("5", "unread")

    def test_last_commits_unverified(self) -> None:
        self.put(REPORT, "verified_through.follower", str(self.honest.commits[0][0]))
        self.breaks("5", "a pass with follower verified through")

    def test_too_little_load(self) -> None:
        self.scenario = replace(self.scenario, plan={"load.rate": 1_000_000})
        self.breaks("5", "are needed")

    def test_pass_where_none_is_due(self) -> None:
        self.scenario = replace(self.scenario, verdict="inconclusive")
        self.breaks("5", "the run passed")
        self.breaks("verdict", "inconclusive is due")

    def test_doubt_that_hides_a_commit(self) -> None:
        self.relist(self.transfer("UNKNOWN", "committed"), "aborted")
        self.breaks("copies", "not the model's balances")
        self.breaks("6", "committed, and not")
        self.breaks("6", "though its fence found it committed")

    def test_fenced_transfer_counted(self) -> None:
        won = {fence.id for fence in self.honest.record.fences if fence.status == "COMMITTED"}
        fenced = (t for t in self.honest.record.transfers if t.id in won and t.status == "UNKNOWN")
        self.relist(next(t for t in fenced if self.honest.outcome(t) == "aborted"), "committed", 1)
        self.breaks("6", "though its fence won")

    def test_aborted_without_a_fence(self) -> None:
        self.edit(CALLS, r",(\d+%20\d+%20\d+%200)\b", r",99999\1")
        self.breaks("6", "without a fence")

    def test_unknown_in_a_pass(self) -> None:
        self.relist(self.transfer("UNKNOWN", "aborted"), "unknown")
        self.breaks("6", "1 unknown in history")

    def test_acknowledged_then_aborted(self) -> None:
        self.relist(self.transfer("COMMITTED", "committed"), "aborted")
        self.breaks("saved", "was acknowledged at")

    def test_acknowledged_at_another_version(self) -> None:
        sent = self.transfer("COMMITTED", "committed")
        self.relist(sent, "committed", sent.version + 1)
        self.breaks("saved", "was acknowledged at")

    def test_refused_then_committed(self) -> None:
        self.relist(self.transfer("REFUSED", "aborted"), "committed", 1)
        self.breaks("saved", "was refused")

    def test_failover_that_forgets_a_commit(self) -> None:
        first, second = (one.version for one in self.honest.record.acknowledged[:2])
        self.edit(CALLS, rf"COMMITTED:{second}\b", f"COMMITTED:{first}")
        self.breaks("saved", "was acknowledged 2 times")

    def test_commit_on_a_slot_that_held_something_else(self) -> None:
        self.edit(CALLS, r",,(\d+%20)", r",7,\1")
        self.breaks("saved", "on a slot that earlier commits do not give")

    def test_one_wrong_balance(self) -> None:
        self.edit("record/replica-2.csv", r"^7,", "7,1")
        self.breaks("copies", "balances shows replica-2")

    def test_heartbeat_that_came_twice(self) -> None:
        self.edit(CALLS, rf"(\b{MARKERS},[^, ]*,)\S+", r"\1same")
        self.breaks("2", "was committed twice")

    def test_settlements_that_are_not_counted(self) -> None:
        self.put(REPORT, "transfers.unanswered", 0)
        self.breaks("6", "but unanswered is 0")

    def test_copy_that_nobody_probed(self) -> None:
        self.put(REPORT, "reads.longest_unread_millis", 100)
        self.edit(CALLS, "probe follower OK", "probe follower UNAVAILABLE")
        self.breaks("reads", "follower went unread")

    def test_time_unread_that_is_far_too_long(self) -> None:
        self.put(REPORT, "reads.longest_unread_millis", 1_000_000)
        self.breaks("reads", "no copy went unread")

    def test_wrong_total_that_passes(self) -> None:
        self.edit(CALLS, r"^\d+ total .*", r"\g<0>1")
        self.breaks("sum", "a pass, though the store gave")

    def test_total_that_nobody_asked_for(self) -> None:
        self.edit(CALLS, r"^\d+ total replica-1 .*\n", "")
        self.put(REPORT, "not_checked", [])
        self.breaks("sum", "replica-1 never gave its own total")

    def test_claim_lowered_with_no_finding(self) -> None:
        self.put(OBSERVED, "verified.primary", [*self.honest.observed.verified["primary"], 1])
        self.breaks("2", "not read whole at it")

    def test_hang_and_orphan(self) -> None:
        self.put(OBSERVED, "exit_status", None)
        self.put(OBSERVED, "left_behind", [12345])
        self.breaks("ends", "had not ended")
        self.breaks("ends", "left behind")

    def test_fault_that_never_came(self) -> None:
        self.scenario = replace(self.scenario, steps=self.scenario.steps + steps("1 kill log-1"))
        self.breaks("tried", "the run ended before")


class Fail(Doctored):
    scenario = SHORT[1]

    def test_wrong_commit(self) -> None:
        self.put(REPORT, "violations.0.first_bad_commit", "1")
        self.breaks("3", "commit 1 is named")

    def test_wrong_reads_of_no_stated_length(self) -> None:
        self.scenario = replace(self.scenario, wrong_millis=1000)
        self.breaks("3", "reads were wrong for 1000 ms")

    def test_wrong_copies(self) -> None:
        self.put(REPORT, "violations.0.copies", ["follower"])
        self.breaks("3", "are blamed")

    def test_late_whatever_the_report_claims(self) -> None:
        self.put(OBSERVED, "reported_at", (self.honest.observed.reported_at or 0) + 31)
        self.breaks("3", "reported within 30 s")

    def test_missed(self) -> None:
        self.put(REPORT, "violations", [])
        self.breaks("3", "0 violations")

    def test_store_and_harness_agree_on_an_innocent_commit(self) -> None:
        struck = self.honest.strikes[0].commit or 0
        self.edit("planted.jsonl", f'"{struck}"', f'"{struck - 1}"')
        self.put(REPORT, "violations.0.first_bad_commit", str(struck - 1))
        self.breaks("3", "as the first lost update")

    def test_false_alarm_or_unplanted_loss(self) -> None:
        self.edit("planted.jsonl", r".*\n", "")
        self.breaks("6", "a false alarm")
        self.breaks("saved", "on balances that earlier commits do not give")

    def test_reason_that_is_not_given(self) -> None:
        self.scenario = replace(self.scenario, reasons=("load-lost",))
        self.breaks("verdict", "does not say load-lost")

    def test_evidence_that_shows_nothing(self) -> None:
        self.put(OBSERVED, "replays.0.status", 0)
        self.breaks("4", "exits 0")

    def test_transfer_that_nobody_sent(self) -> None:
        self.put(REPORT, "violations.0.transfers.0.amount", 77)
        self.breaks("4", "which no client sent")

    def test_blame_that_goes_by_a_name(self) -> None:
        self.put(OBSERVED, "replays.0.same_when_rearranged", False)
        self.breaks("4", "depends on order")


class Loss(Doctored):
    scenario = SHORT[2]

    def test_one_transfer_too_few(self) -> None:
        self.put(REPORT, "violations.0.lost.transfers", len(self.honest.lost) - 1)
        self.breaks("lost", "and the record")

    def test_wrong_amount(self) -> None:
        self.put(REPORT, "violations.0.lost.amount", 0)
        self.breaks("lost", "and the record")

    def test_late_commit_named(self) -> None:
        last = max(sent.version for sent in self.honest.loss.transfers)
        self.put(REPORT, "violations.0.first_bad_commit", str(last))
        self.breaks("3", f"commit {last} is named")

    def test_copy_that_kept_the_money_blamed(self) -> None:
        self.put(REPORT, "violations.0.copies", list(COPIES))
        self.breaks("3", "are blamed")

    def test_claim_that_is_not_withdrawn(self) -> None:
        self.put(REPORT, "verified_through.primary", str(self.honest.strikes[0].commit))
        self.breaks("3", "verified beyond the bad commit")

    def test_pass(self) -> None:
        self.put(REPORT, "verdict", "pass")
        self.breaks("lost", "a pass, with")

    def test_payment_left_out_of_a_whole_list(self) -> None:
        self.put(REPORT, "lost_payments", {"shortfall": None})
        (self.folder / "lost.csv").write_text("id,amount\n")
        self.breaks("lost", "lost.csv is called whole")

    def test_collect_that_drops_the_finding(self) -> None:
        self.put(OBSERVED, "collected.report.violations", [])
        self.breaks("collect", "collect says")

    def test_collect_that_exits_as_if_it_passed(self) -> None:
        self.put(OBSERVED, "collected.status", 0)
        self.breaks("collect", "collect exits 0")


class Outages(Doctored):
    (scenario,) = named("mysql-semi-sync")

    def test_outage_left_out(self) -> None:
        self.put(REPORT, "outages", [])
        self.breaks("outage", "and the report lacks that")

    def report_the_longest(self, off_by: float) -> None:
        gap = max(gaps_between_transfers(self.honest), key=lambda gap: gap.length)
        outage = {"at_millis": gap.start * 1000, "millis": (gap.length + off_by) * 1000}
        self.put(REPORT, "outages", [outage | {"cause": "store"}])
        self.breaks("outage", "is reported, and the record has" if off_by > 0 else f"for {gap}")

    def test_outage_too_long(self) -> None:
        self.report_the_longest(0.6)

    def test_outage_too_short(self) -> None:
        self.report_the_longest(-0.6)

    def test_outage_cut_in_two(self) -> None:
        gap = max(gaps_between_transfers(self.honest), key=lambda gap: gap.length)
        at, half = round(gap.start * 1000), round(gap.length * 500)
        halves = [{"at_millis": one, "millis": half, "cause": "store"} for one in (at, at + half)]
        self.put(REPORT, "outages", halves)
        self.breaks("outage", "no one outage has all of that")

    def test_fault_given_no_outage(self) -> None:
        self.put(REPORT, "faults.0.outage_millis", 0)
        self.breaks("outage", "is given an outage of 0")

    def test_objective_measured_too_low(self) -> None:
        self.put(REPORT, "objectives.0.measured", 100)
        self.breaks("outage", "is measured as 0.1 s")

    def test_missed_objective_called_met(self) -> None:
        self.put(REPORT, "objectives.0.met", True)
        self.breaks("outage", "is judged wrongly")

    def test_missed_objective_that_exits_0(self) -> None:
        self.put(OBSERVED, "exit_status", 0)
        self.breaks("verdict", "exit status 0")


class OwnLedger(Doctored):
    (scenario,) = named("ledger-under-patroni")

    def test_repeat_with_a_key_of_its_own(self) -> None:
        self.edit(CALLS, r"(=w\d+-\d+-)\d+(\S*,(\d+)%20\d+%20\d+%200%20\d+)(?= |$)", r"\g<1>\3\2")
        self.breaks("1", "calls the function with")

    def test_another_fee_than_was_logged(self) -> None:
        self.edit(CALLS, r"((%20\d+){4}%20)2$", r"\g<1>1")
        self.breaks("1", "was logged as")
        self.breaks("copies", "not the model's balances")

    def test_member_that_kept_a_fee(self) -> None:
        self.edit("record/member-2.csv", r"^7,", "7,1")
        self.breaks("copies", "its own client shows member-2")


class Undone(Doctored):
    (scenario,) = named("patroni-asynchronous")

    def test_another_label_than_the_logs(self) -> None:
        self.put(REPORT, "violations.0.first_bad_commit", "1")
        self.put(REPORT, "violations.0.commit_label", "0/1")
        self.put(REPORT, "violations.0.transfers", [])
        self.breaks("log", "0/1 is named")
        self.breaks("log", " first")
        self.breaks("3", "commit 1 is named")

    def test_one_more_lost_than_is_counted(self) -> None:
        kept = next(sent for _, sent in self.honest.commits if sent.id not in self.honest.lost)
        self.edit(OWN_LOGS, f'"{kept.id}"(?!:)', '"other"')
        self.breaks("lost", "and the record")

    def test_bounds_that_miss_an_unread_commit(self) -> None:
        self.edit(CALLS, r"^\d+ applied .*\n", "")
        self.put(REPORT, "violations.0.first_bad_commit", None)
        self.put(REPORT, "violations.0.good_through", str(self.honest.strikes[0].commit))
        self.breaks("3", "the fault is put after")

    def test_member_that_never_had_them_is_not_blamed(self) -> None:
        self.put(REPORT, "violations.0.copies", [*self.honest.deposed])
        self.breaks("3", "are blamed")


class FailedCheck(Doctored):
    (scenario,) = named("ledger-books-wrongly")

    def test_innocent_payment_shown(self) -> None:
        self.put(REPORT, "violations.0.transfers.0.id", self.honest.record.transfers[0].id)
        self.breaks("log", "not only spoiled payments")

    def test_bounds_that_end_too_early(self) -> None:
        self.put(REPORT, "violations.0.bad_at", str((self.honest.strikes[0].commit or 0) - 1))
        self.breaks("3", "the fault is put after")


class Operations(Doctored):
    (scenario,) = named("ops-thirds")

    def test_further_leg_that_was_not_logged(self) -> None:
        self.edit(CALLS, r"%20\+2(?= |$)", "%20+3")
        self.breaks("1", "was logged as")
        self.breaks("1", "but wrote")

    def test_further_leg_missing_from_history(self) -> None:
        self.edit(HISTORY, r'"further_legs":\[[^]]*]', '"further_legs":[]')
        self.breaks("1", "history has")

    def test_money_that_changes_its_currency(self) -> None:
        self.scenario = replace(self.scenario, plan=self.scenario.plan | {"bank.currencies": 2})
        self.breaks("ops", "changes a currency's total")

    def test_placing_that_forgets_its_partner(self) -> None:
        for file in self.folder.glob(CALLS):
            file.write_text(re.sub(r",5\d{3},,,", ",", file.read_text(), count=3))
        self.breaks("ops", "and another placing")

    def test_holds_whose_ends_did_not_commit(self) -> None:
        run = Run(self.scenario, self.folder)
        run.commits = [(at, sent) for at, sent in run.commits if not ended(sent, run.accounts)]
        said = "\n".join(rules_of_operations(run))
        for words in "times more than it ended", "while its partner existed", "no void committed":
            self.assertIn(words, said)


class WriteSkew(Doctored):
    (scenario,) = named("ops-postgresql-write-skew")

    def test_first_hold_named_in_place_of_the_second(self) -> None:
        shown = self.honest.report["violations"][0]["transfers"]
        self.put(REPORT, "violations.0.first_bad_commit", min(one["version"] for one in shown))
        self.breaks("3", "is named")


class WarmSeed(Doctored):
    scenario = named("warm-reference")[0].seeds[2]

    def test_verdict_of_the_seed_before(self) -> None:
        self.put(OBSERVED, "campaign.results.2.verdict", "fail")
        self.breaks("seed", "the campaign has")

    def test_failure_that_later_seeds_hide(self) -> None:
        self.put(OBSERVED, "campaign.status", 0)
        self.breaks("seed", "the campaign exits 0")

    def test_nodes_that_started_cold(self) -> None:
        self.put(OBSERVED, "warm_nodes", [])
        self.breaks("tried", "had served the seed before")


class InFlightAtTheBackup(unittest.TestCase):
    """A transfer with no answer left at time 1. After the backup at 2, a fence found it."""

    def fate(self, position: int, kept_version: int) -> str:
        sent = Sent("w0-1-0", (1, 2, 3), (), None, 2, 5, (0, "", ""), False, 1)
        fence = replace(sent, intent=(1, 1, 0), status="COMMITTED", version=20, told_at=3)
        told = [Acknowledgement(at, when, "", False, "worker-1") for at, when in ((8, 1), (20, 3))]
        record = Record([sent], [fence], told)
        seen = Observed(backup_at=2, went_back_at=4, kept_version=kept_version)
        with mock.patch("truth.applied", return_value={sent.id: position} if position else {}):
            loss = truth.loss(record, seen)
        return "lost" if loss.transfers else "either" if loss.in_flight else "kept"

    def test_its_position_decides(self) -> None:
        self.assertEqual([self.fate(at, 10) for at in (10, 11, 0)], ["kept", "lost", "either"])

    def test_a_store_that_does_not_say_where_its_log_ended(self) -> None:
        self.assertEqual([self.fate(at, -1) for at in (8, 20, 11)], ["kept", "lost", "either"])


if __name__ == "__main__":
    short = "Pass", "Fail", "Loss", "InFlightAtTheBackup"
    others = {
        "--managed": ("Outages", "OwnLedger", "Undone", "FailedCheck"),
        "--operations": ("Operations", "WriteSkew"),
        "--warm": ("WarmSeed",),
    }
    unittest.main(argv=[sys.argv[0], *others.get(sys.argv[-1], short)])
