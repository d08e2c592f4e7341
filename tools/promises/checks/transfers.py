"""What became of each transfer: recorded first, settled rightly, and never lost."""

from collections import Counter
from dataclasses import replace
from typing import Iterator

import operations
from record import RECEIPTS, SLOT_BITS, Sent, transfer_id
from run import Run


def recorded_first(run: Run) -> Iterator[str]:
    yield from run.log.forks
    yield from run.record.loose_links
    seen = set()
    for sent in run.record.transfers:
        if sent.disks < 2:
            yield f"{sent.id} left for the store when {sent.disks} log nodes had written it"
        elif (logged := (sent.logged, sent.logged_extras)) != (sent.intent, sent.extras):
            yield f"{sent.id} was logged as {logged} and sent as {sent.intent, sent.extras}"
        yield from _pays_as_meant(run, sent) if sent.payment else _writes_as_meant(sent)
        if sent.id in seen:
            yield f"{sent.id} was sent twice"
        seen.add(sent.id)
        if sent.id not in run.history:
            if not run.scenario.loses_records:
                yield f"{sent.id} was sent, and is not in history"
        elif not run.history[sent.id].describes(sent):
            yield f"{sent.id} was sent as {sent.intent}; history has {run.history[sent.id]}"
    for name, line in run.history.items():
        if line.outcome == "committed" and name not in seen:
            yield f"{name} is committed in history, and was never sent"
    if run.observed.history_status or run.history_lines != len(run.history):
        yield "history failed, or lists a transfer twice"


def _writes_as_meant(sent: Sent) -> Iterator[str]:
    writes = [(key, (new or 0) - (old or 0)) for key, old, new in sent.rows if new != old]
    if writes != [*sent.legs.items()]:
        yield f"{sent.id} is {sent.intent}, but wrote {sent.rows}"
    if any((row.new or 0) < 0 for row in sent.rows):
        yield f"{sent.id} overdraws its account"


def _pays_as_meant(run: Run, sent: Sent) -> Iterator[str]:
    """A repeat has the key and all the arguments of its original."""
    stream, sequence = sent.slot[0] % RECEIPTS >> SLOT_BITS, sent.sequence - sent.extras.back
    if sent.logged:
        meant = run.log.intents[stream][sequence]
        due = (transfer_id(stream, sequence), *map(str, meant[:3] + meant.extras[:2]))
        if not sent.payment[1].isdigit():
            legs = replace(sent, intent=meant[:3], extras=meant.extras).legs
            if sent.payment[0] != due[0] or not operations.asks_for(sent, legs, run.accounts):
                yield f"{sent.id} calls the function with {sent.payment}, and is {legs}"
        elif sent.payment != due:
            yield f"{sent.id} calls the function with {sent.payment}, and not {due}"


def nothing_lost(run: Run) -> Iterator[str]:
    for sent in run.record.transfers:
        outcome = run.outcome(sent)
        if (outcome in ("unknown", "missing") and not run.passed) or sent.id in run.disputed:
            continue
        if run.scenario.loses_records and sent.id in run.lost:
            continue
        if sent.status == "COMMITTED":
            # A worker that died with the reply leaves a settlement, which may have no version.
            if outcome != "committed" or not _same_version(run, sent):
                has = run.history.get(sent.id)
                yield f"{sent.id} was acknowledged at {sent.version}; history has {has}"
        elif sent.status == "REFUSED" and outcome != "aborted":
            yield f"{sent.id} was refused; history has it as {outcome}"
    if run.scenario.orders_commits:
        yield from _each_commit_follows_the_last(run)


def _same_version(run: Run, sent: Sent) -> bool:
    logged = run.history[sent.id].version
    return logged == sent.version or not sent.version or (not logged and sent.id in run.fenced)


def _each_commit_follows_the_last(run: Run) -> Iterator[str]:
    kept = (one for one in run.record.acknowledged if one not in run.loss.pings)
    versions = (one.version for one in kept if run.before_the_loss(one.told_at))
    for version, count in Counter(versions).items():
        if count > 1:
            yield f"version {version} was acknowledged {count} times"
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
    won = [(version, fence) for version, fence in won if run.before_the_loss(fence.told_at)]
    through = run.honest_through(None)
    held: dict[int, str] = {}
    may_follow: dict[tuple[int, str], set[str]] = {}
    for key, expected, value in unanswered:
        may_follow.setdefault((key, expected), set()).add(value)
    for version, sent in sorted(run.placed_commits + won, key=lambda commit: commit[0]):
        key, expected, value = sent.slot
        possible = [held.get(key, "")]
        for text in possible:
            possible += may_follow.get((key, text), set()).difference(possible)
        if version <= through and expected not in possible:
            yield f"{sent.id} committed at {version} on a slot that earlier commits do not give"
        held[key] = value


def _taken_back_unseen(run: Run) -> set[str]:
    """Unanswered transfers that a fence found absent after the store had gone back.

    The answer to an earlier fence may have gone with the log's records, or with a node that died.
    What only some members had in the backup may be kept by one election, and dropped by the next.
    """
    unsure = {sent.id for sent in run.loss.transfers + run.loss.in_flight}
    later = (fence for fence in run.record.fences if not run.before_the_loss(fence.sent_at))
    won = {f.id for f in later if f.status == "COMMITTED" and f.intent[0] <= f.sequence}
    won &= {sent.id for sent in run.record.transfers if sent.status == "UNKNOWN"}
    if run.scenario.loses_records:
        return won
    return won & unsure if run.scenario.loses_replies or run.scenario.hides_replies else set()


def unknowns_settled(run: Run) -> Iterator[str]:
    if run.report["violations"] and not run.strikes:
        yield f"a false alarm: {run.report['violations'][0]['summary']}"
    committed = {sent.id for _, sent in run.commits}
    told = {sent.id for sent in run.loss.transfers if sent.status == "COMMITTED"}
    excused = run.disputed | told | _taken_back_unseen(run)
    for fence in run.record.fences:
        if fence.status == "COMMITTED" and fence.id not in excused:
            was_there = fence.intent[0] > fence.sequence
            if fence.id in committed and not was_there and run.before_the_loss(fence.told_at):
                yield f"{fence.id} counts as committed, though its fence won"
            elif was_there and fence.id not in committed and run.outcome(fence) == "aborted":
                yield f"{fence.id} counts as aborted, though its fence found it committed"
    doubtful = [sent for sent in run.record.transfers if sent.status == "UNKNOWN"]
    for sent in doubtful:
        if run.outcome(sent) in ("aborted", "committed") and sent.id not in run.fenced:
            yield f"{sent.id} had no answer, and is settled without a fence that was acknowledged"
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
        for name in "were_unknown", "unanswered":
            if counts[name] < len(doubtful):
                yield f"{len(doubtful)} had no answer, but {name} is {counts[name]}"
