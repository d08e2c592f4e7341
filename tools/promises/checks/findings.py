"""The finding against the fault that there really was."""

import csv
import re
from typing import Any, Iterator

from run import FOREVER, Run, listed
from truth import Strike, instant

REPORT_SECONDS = 30
NAME_SECONDS = 300
ANSWER_SLACK_MILLIS = 500  # between a wrong answer and the reader noting it


def named_in_time(run: Run) -> Iterator[str]:
    violations = run.report["violations"]
    if not run.strikes or (not violations and run.due not in (("fail",), ("pass",))):
        return
    if len(violations) != 1:
        yield f"there was one fault, and {len(violations)} violations are reported"
        return
    strike, violation = run.strikes[0], violations[0]
    kind = "missing-commit" if strike.bug == "marker-lost" else run.scenario.kind
    either = kind == "lost-history" and run.never_seemed_applied
    if kind and violation["kind"] not in (kind, "missing-commit" if either else kind):
        yield f"it is called {violation['kind']}, and is a {kind}"
    if run.scenario.wrong_millis:
        yield from _says_how_long(run.scenario.wrong_millis, " ".join(violation["explanation"]))
    if run.unseen and not violation["first_bad_commit"]:
        yield from _bounded(strike, violation)
        return
    if run.scenario.loses_records and run.lost:
        if violation["first_proven"] or int(violation["good_through"] or 0) >= (strike.commit or 0):
            yield f"the log lost the first bad commit, {strike.commit}, and {violation} is said"
        return
    commit = strike.commit and str(strike.commit)
    if not strike.placed or (run.scenario.loses_replies and not violation["first_proven"]):
        commit = violation["first_bad_commit"]
    if not violation["first_bad_commit"] and (kind == "failed-check" or run.lost_unread):
        commit = None
        yield from _bounded(strike, violation)
    if violation["first_bad_commit"] != commit:
        yield f"commit {violation['first_bad_commit']} is named, and {commit} was struck"
    if set(violation["copies"]) - run.deposed != set(strike.copies) - run.deposed:
        yield f"{violation['copies']} are blamed, and {strike.copies} were struck"
    for what, seen, limit in (
        ("reported", run.observed.reported_at, REPORT_SECONDS + run.scenario.blind_seconds),
        ("named", run.observed.named_at.get(str(commit)), NAME_SECONDS),
    ):
        if seen is None or seen - strike.visible_at > limit:
            yield f"report.json did not show it {what} within {limit} s"
        claimed = violation[f"{what}_at"]
        if not claimed or not 0 <= instant(claimed) - strike.visible_at <= limit:
            yield f"it was visible at {strike.visible_at:.3f}, and {what} at {claimed}"
    if strike.commit:
        yield from _not_called_verified(run, strike.commit, violation["copies"])
    if (
        strike.bug in ("lost-update", "write-skew")
        and strike.commit
        and run.known_through >= strike.commit
    ):
        bank = run.bank()
        bank.advance(strike.commit)
        if [version for version, _ in bank.stale] != [strike.commit]:
            yield f"the record does not show {commit} as the first {strike.bug.replace('-', ' ')}"


def _says_how_long(millis: int, text: str) -> Iterator[str]:
    said = re.search(r"wrong for at least ([\d,]+) ms|One read of .* was wrong", text)
    if not said or int((said[1] or "0").replace(",", "")) > millis + ANSWER_SLACK_MILLIS:
        yield f"reads were wrong for {millis} ms, and the finding says: {text}"
    if "stored" in text:
        yield f"nothing wrong was stored, and the finding says: {text}"


def _bounded(strike: Strike, violation: Any) -> Iterator[str]:
    good, bad = int(violation["good_through"] or 0), int(violation["bad_at"] or FOREVER)
    if not good < (strike.commit or 0) <= bad or violation["first_proven"]:
        yield f"the fault is put after {good} and by {bad}, and {strike.commit} was struck"


def _not_called_verified(run: Run, commit: int, copies: list[str]) -> Iterator[str]:
    for copy in copies:
        # Before a loss, or while the only witness is paused, nobody can know better.
        if run.disputed or run.loss.commits:
            if int(run.report["verified_through"].get(copy, 0)) >= commit:
                yield f"the last report calls {copy} verified beyond the bad commit {commit}"
        elif max(run.observed.verified.get(copy, [0])) >= commit:
            yield f"{copy} was called verified beyond the bad commit {commit}"


def loss_counted(run: Run) -> Iterator[str]:
    transfers = run.loss.transfers
    if not run.loss.commits:
        return
    if run.passed:
        yield f"a pass, with {run.loss.commits} commits lost, {len(transfers)} of them transfers"
    # The figures that may be right, for each choice among what was in flight at the backup.
    sums = {(len(transfers), sum(sent.moved for sent in transfers))}
    for sent in run.loss.in_flight:
        sums |= {(count + 1, amount + sent.moved) for count, amount in sums}
    rights = [{"transfers": n, "amount": amount, "exact": True} for n, amount in sorted(sums)]
    due = rights[-1]
    if run.scenario.restarts_the_log:
        rights += [right | {"exact": False} for right in rights]
    for violation in run.report["violations"][:1]:
        said = violation["lost"]
        unsure = run.scenario.loses_replies and said and said not in rights
        if run.scenario.loses_records or unsure:
            if (
                not said
                or said["exact"]
                or said["transfers"] > due["transfers"]
                or said["amount"] > due["amount"]
            ):
                yield f"the finding has {said}, which is no lower bound of {due}"
        elif said not in rights and (transfers or said):
            yield f"the finding has {said}, and the record {due}"
        may_be_lost = run.lost | {sent.id for sent in run.loss.in_flight}
        if strays := {line["id"] for line in violation["transfers"]} - may_be_lost:
            yield f"the finding shows {strays}, which the store had not acknowledged and lost"
    yield from _each_payment_listed(run)


def _each_payment_listed(run: Run) -> Iterator[str]:
    """Only of a list that the report calls whole."""
    said = run.report["lost_payments"]
    if not said or said["shortfall"]:
        return
    with (run.folder / "lost.csv").open() as file:
        amounts = {line["id"]: int(line["amount"]) for line in csv.DictReader(file)}
    due = {sent.id: sent.moved for sent in run.loss.transfers}
    due |= {sent.id: sent.moved for sent in run.loss.in_flight if sent.id in amounts}
    if odd := sorted(amounts.items() ^ due.items()):
        yield f"lost.csv is called whole, and differs from the record in {odd[:5]}"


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
        if replay["status"] == 1 and not replay["same_when_rearranged"]:
            yield f"replay of {violation['evidence']} depends on order, or on a copy's name"
        for shown in violation["transfers"]:
            if shown["id"] not in sent or not listed(shown).describes(sent[shown["id"]]):
                yield f"the violation shows {shown}, which no client sent"
