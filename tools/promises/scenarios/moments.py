"""Faults during the opening, a search and the closing.

The opening and the closing are over in a moment, so a paused copy holds them open for the faults.
"""

from .shape import Scenario, bug, caught, fault, steps

_COMMITS = "commit-1 commit-2 commit-3"


def _opening(name: str, script: str) -> Scenario:
    plan = {"duration": 8, "bank.accounts": 200_000, "bank.total": 4_000_003}
    held = steps(f"0 stop follower-1; 0 await leader; {script}; 1 resume follower-1")
    return Scenario(f"opening-{name}", "pass", plan, held, steps_from="launch")


def _closing(name: str, script: str) -> Scenario:
    plan = {"duration": 8, "bugs": [bug("lost-replies", 1)]}
    held = steps(f"0 await last-seconds; 0 stop follower-1; {script}; 1 resume follower-1")
    return Scenario(f"closing-{name}", "pass", plan, held, needs_unknowns=True)


MOMENTS = [
    _opening(
        "third-lost",
        "0 kill leader log-2 worker-1; 0 empty leader log-2; 2 start leader log-2 worker-1",
    ),
    _opening(
        "store-restarts",
        f"0.3 kill {_COMMITS} primary-1; 0 empty primary-1; 1 start {_COMMITS} primary-1",
    ),
    Scenario(
        "opening-leader-wakes-under-load",
        "pass",
        {"duration": 10, "faults": [fault(4, "kill", "log-1", 1)]},
        steps(
            "0 stop follower-1; 0 await leader; 0 stop leader; 2 resume follower-1; 0 await load;"
            "0 resume leader"
        ),
        steps_from="launch",
    ),
    Scenario(
        "opening-never-ends",
        "inconclusive",
        {"pass.max_pause": "5s"},
        steps("0 stop replica-2-1"),
        steps_from="launch",
        reasons=("opening-incomplete",),
    ),
    _closing("third-lost", "1 kill worker-1; 0 await closing; 0 kill leader log-3"),
    _closing(
        "harness-restarts",
        "0 await closing; 0 kill harness; 0 empty log-1 auditor-1; 0 start harness",
    ),
    _closing(
        "store-restarts",
        f"1 stop worker-2; 0 await closing; 0 kill {_COMMITS} primary-1; 0 empty primary-1;"
        f"0 start {_COMMITS} primary-1; 4 resume worker-2",
    ),
    Scenario(
        "closing-hides-a-bug",
        "fail",
        {"duration": 8, "bugs": [bug("skipped-replica-entry", 6, copy="replica-1")]},
        steps("1 stop replica-1-1; 0 await closing; 0 kill leader; 2 resume replica-1-1"),
    ),
    # Each of these bugs is on every copy, so the one that comes back must be listed too.
    caught(
        "lost-acked-commit",
        "copy-returns",
        script="1 stop replica-1-1; 0 await alarm; 5 resume replica-1-1",
    ),
    caught(
        "aborted-but-applied",
        "copy-returns-empty",
        script="1 kill follower-1; 0 empty follower-1; 0 await alarm; 3 kill leader;"
        "0 start follower-1",
    ),
    caught(
        "torn-commit",
        "primary-returns",
        script="1 stop primary-1; 0 await alarm; 5 resume primary-1",
    ),
    caught(
        "misrouted-credit",
        "searcher-wiped",
        script="0 await strike; 0.3 kill leader; 0 empty leader",
    ),
    caught(
        "torn-replication",
        "struck-copy-restarts",
        script="0 await strike; 0 kill replica-2-1; 5 start replica-2-1",
    ),
    # The launcher is paused, so only the other nodes can know of the finding.
    caught(
        "lost-update",
        "finder-wiped",
        script="0 await strike; 0 stop launcher; 4 kill leader; 0 empty leader; 0 resume launcher",
    ),
]
