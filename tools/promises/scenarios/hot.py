"""Tiny banks at thousands of transfers a second, where most commits are links of a chain."""

from dataclasses import replace
from typing import Any

from .shape import Scenario, bug, caught, fault, steps

# Eight accounts hold so little that chains meet overdrafts, and balances keep coming back.
BANKS: dict[int, dict[str, Any]] = {
    8: {"bank.accounts": 8, "bank.total": 163, "load.rate": 3_000},
    100: {"bank.accounts": 100, "bank.total": 10_003, "load.rate": 5_000},
}


def hot(accounts: int, scenario: Scenario) -> Scenario:
    plan = scenario.plan | BANKS[accounts]
    return replace(scenario, name=f"hot-{accounts}-{scenario.name}", plan=plan, needs_chains=True)


_WORKERS_LOST = Scenario(
    "workers-lost",
    "pass",
    {"duration": 16, "harness.worker_nodes": 3, "bugs": [bug("lost-replies", 1, count=2)]},
    steps(
        "2 kill worker-1 log-2; 0 empty log-2; 1 stop worker-2 auditor-1; 1 start worker-1 log-2;"
        "3 resume worker-2 auditor-1; 2 kill worker-3"
    ),
    needs_unknowns=True,
)

_FAILOVERS = Scenario(
    "failovers",
    "pass",
    {
        "duration": 20,
        "store.gateways": 2,
        "bugs": [bug("lost-replies", 1, count=2)],
        "faults": [fault(1 + 3 * n, "partition", f"commit-{n + 1}", 2) for n in range(3)],
    },
    steps("3 stop primary-1; 4 resume primary-1; 4 kill gateway-1 commit-1; 1 start commit-1"),
    needs_unknowns=True,
)

_LOST_REPLIES = [bug("lost-replies", 1, count=3)]

HOT = [
    *(hot(accounts, scenario) for accounts in BANKS for scenario in (_WORKERS_LOST, _FAILOVERS)),
    hot(8, caught("lost-update", "leader-killed", fault(4, "kill", "leader"))),
    hot(100, caught("lost-update", "replies-lost", beside=_LOST_REPLIES)),
    hot(8, caught("lost-acked-commit", "replies-lost", beside=_LOST_REPLIES)),
    hot(8, caught("aborted-but-applied", "log-killed", fault(3, "kill", "log-2"))),
    hot(8, caught("applied-twice", "no-auditors", fault(3, "kill", "auditor"))),
    hot(8, caught("reordered-stream-entry", "leader-paused", fault(4, "pause", "leader"))),
    hot(8, caught("late-leg", "worker-cut-off", fault(3, "partition", "worker-1"))),
    hot(100, caught("duplicated-stream-entry", "failover", fault(3, "pause", "commit-1"))),
    hot(100, caught("silent-corruption", "leader-cut-off", fault(4, "partition", "leader"))),
]
