"""Old, torn, rotten and full disks, on each kind of node that has one."""

from dataclasses import replace

from .shape import Scenario, bug, caught, fault, lost, steps

_AUDITORS = "auditor-1 auditor-2 auditor-3"


def _damaged(name: str, action: str) -> Scenario:
    """The storage nodes' turn comes once they have a checkpoint."""
    first, then = "log-2 commit-2 auditor-1", "primary-1 follower-1"
    return Scenario(
        f"disks-{name}",
        "pass",
        {"duration": 42, "bugs": [bug("lost-replies", 1)]},
        steps(
            f"3 stop log-1 commit-1; 2 kill {first} worker-1; 0 {action} {first};"
            f"0 start {first} worker-1; 0 resume log-1 commit-1;"
            f"30 kill {then}; 0 {action} {then}; 0 start {then}"
        ),
        needs_unknowns=True,
    )


def _in_pairs(name: str, script: str) -> Scenario:
    """Who leads cannot be seen from outside, so each commit node plays each part in turn."""
    turns = (script.format(*(f"commit-{(n + k) % 3 + 1}" for k in range(3))) for n in range(3))
    return Scenario(f"commit-pairs-{name}", "pass", {"duration": 60}, steps(";".join(turns)))


def _on_small_disks(nodes: str, scenario: Scenario) -> Scenario:
    moving = steps(f"0 kill {nodes}; 0 shrink {nodes}; 0 start {nodes}; 0 await load")
    return replace(
        scenario, steps=moving + scenario.steps, steps_from="launch", small_disks=(*nodes.split(),)
    )


def _full(name: str, nodes: str, seconds: int, duration: int, pause: str = "") -> Scenario:
    """A commit node notices only when the room that it has set aside, 4 MB, is used up."""
    plan = {"duration": duration, "load.rate": 9_000 if "commit" in nodes else 3_000}
    script = steps(f"2 fill {nodes}; {seconds} free {nodes}")
    return _on_small_disks(
        nodes, Scenario(f"filled-{name}", "pass", plan, script, needs_pause=pause)
    )


# The workers die too, or they would give the log back what it had dropped.
POWER_LOST = Scenario(
    "power-lost",
    "pass",
    {
        "faults": [
            fault(at, action, target, 1)
            for at in (3, 16)
            for action, target in (
                ("kill", "worker"),
                *(("power-loss", target) for target in ("log", "store", "auditor")),
            )
        ],
        "duration": 20,
    },
)

DISKS = [
    POWER_LOST,
    _damaged("torn", "tear"),
    _damaged("rotten", "rot"),
    Scenario(
        "auditor-misremembers",
        "pass",
        {"duration": 16, "pass.max_pause": "15s"},
        steps("4 kill auditor-1; 0 misremember auditor-1; 0 start auditor-1"),
    ),
    Scenario(
        "disks-old",
        "pass",
        {"duration": 75, "load.rate": 500},
        steps(
            f"2 save {_AUDITORS} log-3 commit-3; 33 save primary-1 follower-1;"
            f"33 kill {_AUDITORS} log-3 commit-3 primary-1 follower-1;"
            f"0 restore {_AUDITORS} log-3 commit-3 primary-1 follower-1;"
            f"0 start {_AUDITORS} log-3 commit-3 primary-1 follower-1"
        ),
    ),
    # The first to go down lags, and the second forgets; the third is paused when they meet.
    _in_pairs(
        "second-returns-old",
        "4 save {1}; 1 kill {0}; 2 kill {1}; 0 restore {1}; 0 start {1}; 5 stop {2}; 0 start {0};"
        "5 resume {2}",
    ),
    _in_pairs(
        "first-returns-old",
        "4 save {0}; 1 kill {0}; 0 restore {0}; 2 kill {1}; 0 start {0}; 5 stop {2}; 0 start {1};"
        "5 resume {2}",
    ),
    lost(
        "two-log-disks-old",
        "records-lost unknown-outcomes",
        "1 save log-1 log-2; 1 stop log-3; 3 kill worker-1 log-1 log-2; 0 restore log-1 log-2;"
        "0 start log-1 log-2; 0 resume log-3",
        loses_records=True,
    ),
    lost(
        "two-commit-disks-empty",
        "store-unavailable no-leader",
        "2 stop commit-3; 3 kill commit-1 commit-2; 0 empty commit-1 commit-2;"
        "0 start commit-1 commit-2; 0 resume commit-3",
    ),
    _full("log-disks", "log-1 log-2", seconds=8, duration=12, pause="quorum-lost"),
    _full("commit-disks", "commit-1 commit-2", seconds=50, duration=48, pause="store-unavailable"),
    _full("disk-of-each-kind", "log-3 commit-3 auditor-1 primary-1", seconds=36, duration=44),
    _on_small_disks(
        _AUDITORS, caught("torn-commit", "auditors-full", script=f"1 fill {_AUDITORS}")
    ),
    # The log nodes move only so that the record can link to their segments.
    _on_small_disks(
        "log-1 log-2 log-3",
        Scenario(
            "torn-commit-run-folder-full",
            "fail",
            {"duration": 20, "harness.audit_delay": "3s", "bugs": [bug("torn-commit", 2)]},
            steps("0 await strike; 0 fill launcher"),
            small_folder=True,
        ),
    ),
]
