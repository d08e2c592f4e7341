"""Many legs, currencies, holds and shared limits, against docs/operations.md."""

from collections import Counter
from typing import Iterator

from operations import ended, partner, placed
from record import Sent
from run import Run

LIMITED_PAIRS = 16
ACCOUNTS_FOR_A_HOLD = 8


def rules_of_operations(run: Run) -> Iterator[str]:
    if not run.scenario.has_operations:
        return
    sent = [one for one in run.record.transfers if not one.extras.back]
    for one in sent:
        yield from _well_formed(run, one)
    yield from _partners_fixed(run, sent)
    if run.passed:
        yield from _holds_in_turn(run)
        yield from _every_kind_committed(run)


def _currency(run: Run, key: int) -> int:
    return key % int(run.scenario.setting("bank.currencies"))


def _well_formed(run: Run, sent: Sent) -> Iterator[str]:
    sums = Counter[int]()
    for key, change in sent.legs.items():
        sums[_currency(run, key)] += change
    if any(sums.values()) or len(sent.legs) > run.scenario.setting("load.legs"):
        yield f"{sent.id} has too many legs, or changes a currency's total: {sent.legs}"
    for key, expected, new in sent.rows:
        if key < run.accounts and None in (expected, new):
            yield f"{sent.id} inserts or deletes the account {key}"
        if key >= run.accounts and (None not in (expected, new) or 0 in (expected, new)):
            yield f"{sent.id} neither inserts nor deletes the hold {key}"


def _partners_fixed(run: Run, transfers: list[Sent]) -> Iterator[str]:
    """A placing that forgot to read its partner would break a limit on a sound store."""
    partners: dict[int, int | None] = {}
    for sent in transfers:
        if hold := placed(sent, run.accounts):
            if partners.setdefault(hold, partner(sent)) != partner(sent):
                yield f"{sent.id} reads {partner(sent)}, and another placing {partners[hold]}"
    limited = {hold: other for hold, other in partners.items() if other}
    for hold, other in limited.items():
        if partners.get(other, hold) != hold or _currency(run, hold) != _currency(run, other):
            yield f"the holds {hold} and {other} are no pair of one currency"
    if len(limited) > 2 * LIMITED_PAIRS:
        yield f"{len(limited)} holds share limits"


def _holds_in_turn(run: Run) -> Iterator[str]:
    """Of two rivals only one may commit, so a hold is open once or not at all."""
    times = Counter[int | None]()
    for _, sent in run.commits:
        times[placed(sent, run.accounts)] += 1
        times[ended(sent, run.accounts)] -= 1
    for hold, count in times.items():
        if hold and count not in (0, 1):
            yield f"a pass, though the hold {hold} was placed {count} times more than it ended"
    if len(run.placed_commits) == len(run.commits):
        for sent in run.over_the_limit:
            yield f"a pass, though {sent.id} placed a hold while its partner existed"


def _every_kind_committed(run: Run) -> Iterator[str]:
    most = run.scenario.setting("load.legs")
    due = {f"payment of {legs} legs" for legs in range(2, most + 1)}
    due |= {"conversion", "placing", "capture", "void"}
    if run.scenario.plan.get("load.shared_limits"):
        due.add("placing under a limit")
        # A small bank has no holds beyond the pairs that share a limit.
        if run.accounts // ACCOUNTS_FOR_A_HOLD <= 2 * LIMITED_PAIRS:
            due.remove("placing")
    placings = (sent for sent in run.record.transfers if placed(sent, run.accounts))
    payers = {sent.intent[1]: sent.intent[0] for sent in placings}
    for _, sent in run.commits:
        if placed(sent, run.accounts):
            due.discard("placing under a limit" if partner(sent) else "placing")
        elif hold := ended(sent, run.accounts):
            due.discard("void" if payers.get(hold) == sent.intent[1] else "capture")
        elif len({_currency(run, key) for key in sent.legs}) > 1:
            due -= {"conversion", f"payment of {len(sent.legs)} legs"}
        elif not sent.extras.back:
            due.discard(f"payment of {len(sent.legs)} legs")
    for kind in sorted(due):
        yield f"a pass, though no {kind} committed"
