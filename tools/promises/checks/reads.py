"""What the audit read, and whether that bears out what the report claims."""

import re
from collections import Counter
from typing import Iterator

from model import covers
from record import MARKERS, RECEIPTS
from run import Run
from truth import instant

UNREAD_SLACK_SECONDS = 0.5  # between an answer and the reader noting it
UNREAD_EXCESS_SECONDS = 10  # for the opening, and for readers that cannot hear each other


def one_version(run: Run) -> Iterator[str]:
    heartbeats = Counter(one.heartbeat for one in run.record.acknowledged if one.heartbeat)
    if len(heartbeats) < heartbeats.total():
        yield f"the heartbeat {heartbeats.most_common(1)[0][0]} was committed twice"
    if not run.scenario.reads_the_past:
        yield from _last_snapshots_whole(run)
        return
    for read in run.record.reads:
        if read.odd_pages:
            yield f"{read.copy} answered a {read.call} at {read.version} from another version"
    scans = [read for read in run.audit_reads if read.call == "scan" and read.result == "OK"]
    verified = run.observed.verified
    claims = {(copy, at) for copy in run.scenario.copies for at in verified.get(copy, [])}
    for copy, version in sorted(claims):
        whole = {
            other
            for other in run.scenario.copies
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


def _last_snapshots_whole(run: Run) -> Iterator[str]:
    """Of a store that reads only the present, a pass needs each copy as the last commit left it."""
    if not run.passed:
        return
    scans = [r for r in run.audit_reads if r.call in ("present", "scan") and r.result == "OK"]
    bank = run.final_bank(cut for scan in scans for cut in (scan.start, scan.end))
    for copy in run.scenario.copies:
        final = (
            (scan.start, scan.end)
            for scan in scans
            if scan.copy == copy
            and (scan.accounts, scan.weighted_sum) == bank.weighted_sum(scan.start, scan.end)
        )
        if not covers(final, 0, run.accounts):
            yield f"a pass, though no snapshot of {copy} showed the model's last balances"


def copies_match_model(run: Run) -> Iterator[str]:
    """No copy, whatever its disk has been through, answers with other balances than the model's."""
    for member in run.observed.final_balances if run.passed else ():
        if _shown(run, member) != run.final_bank().lines():
            yield f"its own client shows {member} at the close: not the model's balances"
    scans = [read for read in run.record.reads if read.call == "scan" and read.result == "OK"]
    scans = [scan for scan in scans if run.before_the_loss(scan.at)]
    filled = min((at for claims in run.observed.verified.values() for at in claims), default=0)
    bank = run.bank(tuple(cut for scan in scans for cut in (scan.start, scan.end)))
    for version in sorted({scan.version for scan in scans} | {*run.observed.balances.values()}):
        bank.advance(version)
        honest = [
            copy for copy in run.scenario.copies if filled <= version <= run.honest_through(copy)
        ]
        for scan in scans:
            if scan.version == version and scan.copy in honest:
                if (scan.accounts, scan.weighted_sum) != bank.weighted_sum(scan.start, scan.end):
                    yield f"{scan.node} read {scan.copy} at {version}: not the model's balances"
        for copy in honest:
            if run.observed.balances.get(copy) == version:
                if _shown(run, copy) != bank.lines():
                    yield f"balances shows {copy} at {version}: not the model's balances"


def _shown(run: Run, name: str) -> list[str]:
    return (run.folder / f"record/{name}.csv").read_text().splitlines()


def no_blind_pass(run: Run) -> Iterator[str]:
    if run.observed.early_pass:
        yield "report.json said pass while the run was going"
    if "pass" not in run.due and run.passed:
        yield "the run passed"
    if run.passed and len(run.commits) < run.scenario.least_commits:
        yield f"a pass on {len(run.commits)} commits, where {run.scenario.least_commits} are needed"
    if run.scenario.reads_the_past:
        yield from _history_read(run)


def _history_read(run: Run) -> Iterator[str]:
    changes = [read for read in run.audit_reads if read.call == "changes" and read.result == "OK"]
    versions = [version for version, _ in run.placed_commits]
    first, last = min(versions, default=1), max(versions, default=0)
    for copy in run.scenario.copies:
        through = int(run.report["verified_through"].get(copy, 0))
        if run.passed and through < last:
            yield f"a pass with {copy} verified through {through}, and a commit at {last}"
        reads = [read for read in changes if read.copy == copy]
        cuts = {0, RECEIPTS} | {cut for read in reads for cut in (read.start, read.end)}
        for key in sorted(cut for cut in cuts if cut < MARKERS):
            spans = ((read.after, read.version) for read in reads if read.start <= key < read.end)
            if not covers([*spans, *_admitted_gaps(run, copy)], first - 1, through):
                yield f"{copy} is verified through {through}, with history of key {key} unread"


def _admitted_gaps(run: Run, copy: str) -> list[tuple[int, int]]:
    """Stretches that the report names, and of which the copy really said that it had lost some."""
    if copy not in run.scenario.replaced:
        return []
    pattern = rf"{copy} had no history from version (\d+) to (\d+)"
    named = re.findall(pattern, " ".join(run.report["not_checked"]))
    asked = (read for read in run.audit_reads if (read.call, read.copy) == ("changes", copy))
    refused = [read for read in asked if read.result == "COLLECTED"]
    return [
        (int(after), int(end))
        for after, end in named
        if any(read.after <= int(end) and int(after) <= read.version for read in refused)
    ]


def reading_told_truly(run: Run) -> Iterator[str]:
    """No partition can have been read while no probe of its copy was answered."""
    if not run.passed:
        return
    start = instant(run.report["load_started_at"])
    end = max(sent.sent_at for sent in run.record.transfers)
    claimed = run.report["reads"]["longest_unread_millis"] / 1000
    for copy in run.scenario.copies:
        longest = _longest_unprobed(run, copy, start, end)
        if longest > claimed + UNREAD_SLACK_SECONDS:
            yield f"{copy} went unread for {longest:.1f} s, and the report says {claimed:.1f} s"
        own = run.report["reads"]["unread_millis_by_copy"].get(copy, claimed * 1000) / 1000
        if run.scenario.times_outages and longest > own + UNREAD_SLACK_SECONDS:
            yield f"{copy} went unread for {longest:.1f} s, and its own figure is {own:.1f} s"
    # With one shard, a copy that answers at all can be read in every partition.
    if "store.shards" not in run.scenario.plan and not run.scenario.alone:
        end = instant(run.report["updated_at"])
        longest = max(_longest_unprobed(run, copy, start, end) for copy in run.scenario.copies)
        if claimed > longest + UNREAD_EXCESS_SECONDS:
            yield f"no copy went unread for over {longest:.1f} s, and it says {claimed:.1f} s"


def _longest_unprobed(run: Run, copy: str, start: float, end: float) -> float:
    probes = (r for r in run.audit_reads if (r.call, r.copy, r.result) == ("probe", copy, "OK"))
    times = sorted([start, end, *(probe.at for probe in probes if start < probe.at < end)])
    return max(after - before for before, after in zip(times, times[1:]))
