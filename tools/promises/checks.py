"""Holds a run against each promise. A check yields a sentence for each way in which it broke."""

from collections import Counter
from datetime import datetime
from typing import Callable, Iterator

from model import covers
from record import LATE_SECONDS, MARKERS, RECEIPTS
from run import COPIES, Run, listed

REPORT_SECONDS = 30
NAME_SECONDS = 300
EXIT_STATUS = {"pass": 0, "fail": 1, "inconclusive": 3}


def recorded_first(run: Run) -> Iterator[str]:
    yield from run.log.forks
    yield from run.record.loose_links
    seen = set()
    for sent in run.record.transfers:
        if sent.disks < 2:
            yield f"{sent.id} left for the store when {sent.disks} log nodes had written it"
        elif sent.logged != sent.intent:
            yield f"{sent.id} was logged as {sent.logged} and sent as {sent.intent}"
        source, target, amount = sent.intent
        debited, credited = sent.rows[1], sent.rows[4]
        if sent.rows != (source, debited, debited - amount, target, credited, credited + amount):
            yield f"{sent.id} is {sent.intent}, but wrote {sent.rows}"
        if debited < amount:
            yield f"{sent.id} overdraws its account"
        if sent.id in seen:
            yield f"{sent.id} was sent twice"
        seen.add(sent.id)
        if sent.id not in run.history:
            if not run.scenario.loses_records:
                yield f"{sent.id} was sent, and is not in history"
        elif run.history[sent.id].intent != sent.intent:
            yield f"{sent.id} was sent as {sent.intent}; history has {run.history[sent.id]}"
    for name, line in run.history.items():
        if line.outcome == "committed" and name not in seen:
            yield f"{name} is committed in history, and was never sent"
    if run.observed.history_status or run.history_lines != len(run.history):
        yield "history failed, or lists a transfer twice"


def one_version(run: Run) -> Iterator[str]:
    for read in run.record.reads:
        if read.odd_pages:
            yield f"{read.copy} answered a {read.call} at {read.version} from another version"
    scans = [read for read in run.audit_reads if read.call == "scan" and read.result == "OK"]
    claims = {(copy, at) for copy, versions in run.observed.verified.items() for at in versions}
    for copy, version in sorted(claims):
        whole = {
            other
            for other in COPIES
            if covers(
                ((s.start, s.end) for s in scans if (s.copy, s.version) == (other, version)),
                0,
                RECEIPTS,
            )
        }
        if copy not in whole:
            yield f"{copy} was called verified through {version}, but not read whole at it"
        elif len(whole) < 2:
            yield f"{copy} was called verified through {version}, where no other copy was read"


def copies_match_model(run: Run) -> Iterator[str]:
    """No copy, whatever its disk has been through, answers with other balances than the model's."""
    scans = [read for read in run.record.reads if read.call == "scan" and read.result == "OK"]
    filled = min((at for claims in run.observed.verified.values() for at in claims), default=0)
    bank = run.bank(tuple(cut for scan in scans for cut in (scan.start, scan.end)))
    for version in sorted({scan.version for scan in scans} | {*run.observed.balances.values()}):
        bank.advance(version)
        honest = [copy for copy in COPIES if filled <= version <= run.honest_through(copy)]
        for scan in scans:
            if scan.version == version and scan.copy in honest:
                if (scan.accounts, scan.weighted_sum) != bank.weighted_sum(scan.start, scan.end):
                    yield f"{scan.node} read {scan.copy} at {version}: not the model's balances"
        for copy in honest:
            if run.observed.balances.get(copy) == version:
                shown = (run.folder / f"record/{copy}.csv").read_text().splitlines()
                if shown != [f"{account},{held}" for account, held in enumerate(bank.balances)]:
                    yield f"balances shows {copy} at {version}: not the model's balances"


def nothing_lost(run: Run) -> Iterator[str]:
    for version, count in Counter(run.record.acknowledged).items():
        if count > 1:
            yield f"version {version} was acknowledged {count} times"
    for sent in run.record.transfers:
        outcome = run.outcome(sent)
        if (outcome in ("unknown", "missing") and not run.passed) or sent.id in run.disputed:
            continue
        if sent.status == "COMMITTED":
            if outcome != "committed" or run.history[sent.id].version != sent.version:
                has = run.history.get(sent.id)
                yield f"{sent.id} was acknowledged at {sent.version}; history has {has}"
        elif sent.status == "REFUSED" and outcome != "aborted":
            yield f"{sent.id} was refused; history has it as {outcome}"
    bank = run.bank()
    bank.advance(run.honest_through(None))
    for version, sent in bank.stale:
        yield f"{sent.id} committed at {version} on balances that earlier commits do not give"
    yield from _slots_replaced_as_expected(run)


def _slots_replaced_as_expected(run: Run) -> Iterator[str]:
    """A fence that got no answer may have won, so what it would have left is allowed too."""
    fences = run.record.fences
    unanswered = {fence.slot for fence in fences if fence.status == "UNKNOWN"}
    won = [(fence.version, fence) for fence in fences if fence.status == "COMMITTED"]
    through = run.honest_through(None)
    held: dict[int, str] = {}
    may_follow: dict[tuple[int, str], set[str]] = {}
    for key, expected, value in unanswered:
        may_follow.setdefault((key, expected), set()).add(value)
    for version, sent in sorted(run.commits + won, key=lambda commit: commit[0]):
        key, expected, value = sent.slot
        possible = [held.get(key, "")]
        for text in possible:
            possible += may_follow.get((key, text), set()).difference(possible)
        if version <= through and expected not in possible:
            yield f"{sent.id} committed at {version} on a slot that earlier commits do not give"
        held[key] = value


def named_in_time(run: Run) -> Iterator[str]:
    violations = run.report["violations"]
    if not run.strikes:
        return
    if len(violations) != 1:
        yield f"one fault was planted, and {len(violations)} violations are reported"
        return
    strike, violation = run.strikes[0], violations[0]
    commit = strike["version"]
    if violation["first_bad_commit"] != commit:
        yield f"commit {violation['first_bad_commit']} is named, and {commit} was struck"
    if set(violation["copies"]) != ({strike["copy"]} if strike["copy"] else set(COPIES)):
        yield f"{violation['copies']} are blamed, and {strike['copy'] or 'every copy'} was struck"
    visible = datetime.fromisoformat(strike["visible_at"]).timestamp()
    for what, seen, limit in (
        ("reported", run.observed.reported_at, REPORT_SECONDS + run.scenario.blind_seconds),
        ("named", run.observed.named_at.get(str(commit)), NAME_SECONDS),
    ):
        if seen is None or seen - visible > limit:
            yield f"report.json did not show it {what} within {limit} s"
        claimed = violation[f"{what}_at"]
        if not claimed or not 0 <= datetime.fromisoformat(claimed).timestamp() - visible <= limit:
            yield f"it was visible at {strike['visible_at']}, and {what} at {claimed}"
    for copy in violation["copies"]:
        # While the only witness is paused nobody can know better, but the last report can.
        if commit and run.disputed:
            if int(run.report["verified_through"].get(copy, 0)) >= int(commit):
                yield f"the last report calls {copy} verified beyond the bad commit {commit}"
        elif commit and max(run.observed.verified.get(copy, [0])) >= int(commit):
            yield f"{copy} was called verified beyond the bad commit {commit}"
    if strike["bug"] == "lost-update" and run.known_through >= int(commit):
        bank = run.bank()
        bank.advance(int(commit))
        if [version for version, _ in bank.stale] != [int(commit)]:
            yield f"the record does not show {commit} as the first lost update"


def reproducible(run: Run) -> Iterator[str]:
    sent = {one.id: one for one in run.record.transfers} if run.report["violations"] else {}
    for violation, replay in zip(run.report["violations"], run.observed.replays, strict=True):
        commit = violation["first_bad_commit"]
        if replay["status"] != 1:
            yield f"replay of {violation['evidence']} exits {replay['status']}"
        elif commit and commit not in replay["output"]:
            yield f"replay of {violation['evidence']} does not name commit {commit}"
        if replay["status_without_exhibits"] == 1:
            yield f"replay of {violation['evidence']} finds a violation without any raw data"
        for shown in violation["transfers"]:
            if shown["id"] not in sent or sent[shown["id"]].intent != listed(shown).intent:
                yield f"the violation shows {shown}, which no client sent"


def no_blind_pass(run: Run) -> Iterator[str]:
    if run.observed.early_pass:
        yield "report.json said pass while the run was going"
    if run.scenario.verdict != "pass" and run.passed:
        yield "the run passed"
    changes = [read for read in run.audit_reads if read.call == "changes" and read.result == "OK"]
    versions = [version for version, _ in run.commits]
    first, last = min(versions, default=1), max(versions, default=0)
    for copy in COPIES:
        through = int(run.report["verified_through"].get(copy, 0))
        if run.passed and through < last:
            yield f"a pass with {copy} verified through {through}, and a commit at {last}"
        reads = [read for read in changes if read.copy == copy]
        cuts = {0, RECEIPTS} | {cut for read in reads for cut in (read.start, read.end)}
        for key in sorted(cut for cut in cuts if cut < MARKERS):
            spans = ((read.after, read.version) for read in reads if read.start <= key < read.end)
            if not covers(spans, first - 1, through):
                yield f"{copy} is verified through {through}, with history of key {key} unread"
    if run.passed and len(versions) < run.scenario.least_commits:
        yield f"a pass on {len(versions)} commits, where {run.scenario.least_commits} are needed"


def unknowns_settled(run: Run) -> Iterator[str]:
    if run.report["violations"] and not run.strikes:
        yield f"a false alarm: {run.report['violations'][0]['summary']}"
    committed = {sent.id for _, sent in run.commits} - run.disputed
    for fence in run.record.fences:
        if fence.status == "COMMITTED" and fence.id in committed:
            yield f"{fence.id} counts as committed, though its fence won"
    fenced = {fence.id for fence in run.record.fences}
    doubtful = [sent for sent in run.record.transfers if sent.status == "UNKNOWN"]
    for sent in doubtful:
        if run.outcome(sent) == "aborted" and sent.id not in fenced:
            yield f"{sent.id} had no answer, and counts as aborted without a fence"
    counts = run.report["transfers"]
    if counts["recorded"] != counts["committed"] + counts["aborted"] + counts["unknown"]:
        yield f"the counts do not add up: {counts}"
    if run.passed:
        outcomes = Counter(line.outcome for line in run.history.values())
        for name, expected in (
            ("committed", len(run.commits)),
            ("verified", len(run.commits)),
            ("aborted", outcomes["aborted"]),
            ("unknown", 0),
        ):
            if counts[name] != expected:
                yield f"the report counts {counts[name]} {name}, and not {expected}"
        if outcomes["unknown"]:
            yield f"a pass, with {outcomes['unknown']} unknown in history"
        if counts["were_unknown"] < len(doubtful):
            yield f"{len(doubtful)} had no answer, but were_unknown is {counts['were_unknown']}"


def right_verdict(run: Run) -> Iterator[str]:
    verdict, status = run.report["verdict"], run.observed.exit_status
    reasons = run.report["reasons"]
    if verdict != run.scenario.verdict:
        yield f"{verdict}, where {run.scenario.verdict} is due: {reasons}"
    elif any(reason["code"] == "internal-error" for reason in reasons):
        yield f"Ledgerwatch crashed: {reasons}"
    elif (due := run.scenario.reasons) and not any(reason["code"] in due for reason in reasons):
        yield f"the verdict does not say {' or '.join(due)}: {reasons}"
    if run.report["transfers"]["committed"] and not run.report["load_started_at"]:
        yield "the report counts commits, and says that load never started"
    if status is not None and status != EXIT_STATUS[verdict] and not run.scenario.kills_launcher:
        yield f"exit status {status} for the verdict {verdict}"


def ends_cleanly(run: Run) -> Iterator[str]:
    if run.observed.exit_status is None:
        yield f"the run had not ended after {run.observed.seconds:.0f} s"
    if run.observed.left_behind:
        yield f"processes were left behind: {run.observed.left_behind}"


def _answered_late(run: Run) -> bool:
    late = run.record.late_answers
    if not run.strikes:
        return any(sent.status == "COMMITTED" for answer in late for sent in answer.transfers)
    struck = datetime.fromisoformat(run.strikes[0]["visible_at"]).timestamp()
    return any(answer.sent_at <= struck <= answer.told_at - LATE_SECONDS for answer in late)


def exercised(run: Run) -> Iterator[str]:
    """Not a promise: a scenario in which nothing happened must not count as proof."""
    scenario = run.scenario
    if not run.commits and "opening-incomplete" not in scenario.reasons:
        yield "no transfer committed"
    if run.observed.steps_done < len(scenario.steps):
        yield f"the run ended before {scenario.steps[run.observed.steps_done]}"
    if run.report["faults_applied"] < len(scenario.plan.get("faults", [])):
        yield f"only {run.report['faults_applied']} of the plan's faults were applied"
    if scenario.verdict == "fail" and not run.strikes:
        yield "the bug never struck"
    if scenario.needs_unknowns and all(one.status != "UNKNOWN" for one in run.record.transfers):
        yield "no outcome was unknown"
    if scenario.needs_chains and not any(sent.chained for _, sent in run.commits):
        yield "no chained transfer committed"
    if scenario.needs_late_answer and not _answered_late(run):
        yield "the reply did not wait for a paused worker"
    for node in scenario.small_disks:
        if node not in run.observed.met_full_disk:
            yield f"{node} never said that its disk was full"
    paused_for = {pause["reason"]["code"] for pause in run.report["pauses"]}
    if scenario.needs_pause and scenario.needs_pause not in paused_for:
        yield f"load never paused for {scenario.needs_pause}"
    if run.passed and set(run.observed.balances) != set(COPIES):
        yield f"balances answered only for {list(run.observed.balances)}"
    if run.passed and set(run.observed.verified) != set(COPIES):
        yield "not every copy was called verified"


# The column's heading, the promise, and its check.
CHECKS: list[tuple[str, str, Callable[[Run], Iterator[str]]]] = [
    ("1", "an intent is on two disks before it reaches the store", recorded_first),
    ("2", "audits read and compare copies at one version", one_version),
    ("3", "a planted bug is reported in 30 s and named exactly", named_in_time),
    ("4", "a violation can be reproduced from retained data", reproducible),
    ("5", "lost load, history or quorum never passes", no_blind_pass),
    ("6", "an unknown outcome is no false alarm and no hidden loss", unknowns_settled),
    ("saved", "no acknowledged commit is lost, in a failover or otherwise", nothing_lost),
    ("copies", "every copy answers rightly, also on an old or empty disk", copies_match_model),
    ("verdict", "faults cost time, never the right verdict", right_verdict),
    ("ends", "the run ends by itself and leaves no process", ends_cleanly),
    ("tried", "the scenario's faults and bugs really happened", exercised),
]
