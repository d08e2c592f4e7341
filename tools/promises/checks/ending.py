"""How the run ended, and whether the scenario took place at all."""

from typing import Any, Iterator

from record import LATE_SECONDS
from run import Run

EXIT_STATUS = {"pass": 0, "fail": 1, "inconclusive": 3}
MISSED_OBJECTIVE = 4


def _status_for(report: Any) -> int:
    missed = report["verdict"] == "pass" and not all(one["met"] for one in report["objectives"])
    return MISSED_OBJECTIVE if missed else EXIT_STATUS[report["verdict"]]


def right_verdict(run: Run) -> Iterator[str]:
    verdict, status = run.report["verdict"], run.observed.exit_status
    reasons = run.report["reasons"]
    if verdict not in run.due:
        yield f"{verdict}, where {' or '.join(run.due)} is due: {reasons}"
    elif any(reason["code"] == "internal-error" for reason in reasons):
        yield f"Ledgerwatch crashed: {reasons}"
    elif (due := run.scenario.reasons) and not any(reason["code"] in due for reason in reasons):
        yield f"the verdict does not say {' or '.join(due)}: {reasons}"
    if run.report["transfers"]["committed"] and not run.report["load_started_at"]:
        yield "the report counts commits, and says that load never started"
    if status is not None and status != _status_for(run.report) and not run.scenario.kills_launcher:
        yield f"exit status {status} for the verdict {verdict}"


def _entries(report: Any) -> list[tuple[str, str, list[str]]]:
    found = report["violations"]
    return sorted((v["kind"], str(v["first_bad_commit"]), sorted(v["copies"])) for v in found)


def collected_alike(run: Run) -> Iterator[str]:
    status, report = run.observed.collected["status"], run.observed.collected["report"]
    if report is None or status != _status_for(report):
        yield f"collect exits {status}, with {report and report['verdict']} as its verdict"
    elif not run.scenario.kills_launcher:
        if (report["verdict"], _entries(report)) != (run.report["verdict"], _entries(run.report)):
            yield f"collect says {report['verdict']}: {_entries(report)} {report['reasons']}"
    elif report["verdict"] == "pass" or (report["verdict"] == "fail" and not run.strikes):
        yield f"collect says {report['verdict']} of a run whose launcher was killed"
    elif run.scenario.collects:
        named = [entry[1:] for entry in _entries(report)]
        if named != [(str(one.commit), sorted(one.copies)) for one in run.strikes]:
            yield f"collect names {named}, and {run.strikes} struck"


def ends_cleanly(run: Run) -> Iterator[str]:
    if run.observed.exit_status is None:
        yield f"the run had not ended after {run.observed.seconds:.0f} s"
    if run.observed.left_behind:
        yield f"processes were left behind: {run.observed.left_behind}"


def _answered_late(run: Run) -> bool:
    late = run.record.late_answers
    if not run.strikes:
        return any(sent.status == "COMMITTED" for answer in late for sent in answer.transfers)
    struck = run.strikes[0].visible_at
    return any(answer.sent_at <= struck <= answer.told_at - LATE_SECONDS for answer in late)


def exercised(run: Run) -> Iterator[str]:
    """Not a promise: a scenario in which nothing happened must not count as proof."""
    scenario = run.scenario
    if not run.commits and "opening-incomplete" not in scenario.reasons:
        yield "no transfer committed"
    if run.observed.steps_done < len(scenario.steps):
        yield f"the run ended before {scenario.steps[run.observed.steps_done]}"
    if "fault-failed" in scenario.reasons:
        if run.report["faults_applied"]:
            yield "a fault that did nothing counts as applied"
    elif run.report["faults_applied"] < len(scenario.plan.get("faults", [])):
        yield f"only {run.report['faults_applied']} of the plan's faults were applied"
    if "fail" in (scenario.verdict, scenario.collects) and not run.strikes:
        yield "the bug never struck"
    if scenario.loses_records and scenario.verdict == "fail" and not run.lost:
        yield "no transfer was lost"
    if any(step.action in ("misread", "misquote") for step in scenario.steps):
        if not (run.folder / "record/lie/misread").exists():
            yield "no read was given a wrong row"
    if scenario.needs_unknowns and all(one.status != "UNKNOWN" for one in run.record.transfers):
        yield "no outcome was unknown"
    if scenario.plan.get("load.fee") and not any(sent.extras.fee for _, sent in run.commits):
        yield "no fee was paid"
    if "load.repeat" in scenario.plan and not any(sent.extras.back for _, sent in run.commits):
        yield "no repeat committed"
    if scenario.seed > 1 and len(run.observed.warm_nodes) < 2:
        yield f"only {run.observed.warm_nodes} had served the seed before"
    if scenario.needs_chains and not any(sent.chained for _, sent in run.commits):
        yield "no chained transfer committed"
    if scenario.needs_late_answer and not _answered_late(run):
        yield "the reply did not wait for a paused worker"
    if scenario.needs_replies_off_the_log and not run.told_off_the_log:
        yield "no acknowledgement came while the log was dead"
    for node in () if scenario.small_folder else scenario.small_disks:
        if node not in run.observed.met_full_disk:
            yield f"{node} never said that its disk was full"
    paused_for = {pause["reason"]["code"] for pause in run.report["pauses"]}
    if scenario.needs_pause and scenario.needs_pause not in paused_for:
        yield f"load never paused for {scenario.needs_pause}"
    answered = {*run.observed.balances, *run.observed.final_balances}
    if run.passed and scenario.verdict == "pass" and answered != set(scenario.read_at_the_end):
        yield f"balances answered only for {sorted(answered)}"
    if run.passed and not set(run.observed.verified) >= set(scenario.copies):
        yield "not every copy was called verified"
