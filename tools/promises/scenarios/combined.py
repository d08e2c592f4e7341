"""Faults on both sides at once, faults that keep coming, and the rest of the promises."""

from .shape import Scenario, bug, caught, fault, lost, steps

_COPIES = ("primary-1", "replica-1-2", "follower-1", "primary-2", "replica-2-1")

COMBINED = [
    Scenario(
        "failovers-with-copies-away",
        "pass",
        {"duration": 22, "store.shards": 2},
        steps(
            "1 stop primary-1; 0 kill replica-1-1; 0 empty replica-1-1;"
            "1 stop commit-1; 3 resume commit-1; 0 stop commit-2; 0 start replica-1-1;"
            "3 resume commit-2; 0 kill commit-3; 3 start commit-3; 2 resume primary-1"
        ),
        needs_unknowns=True,
    ),
    Scenario(
        "everything-restarts",
        "pass",
        {"duration": 14, "bugs": [bug("lost-replies", 1)]},
        steps("4 kill store harness; 0 start store harness"),
        needs_unknowns=True,
    ),
    Scenario(
        "everything-pauses",
        "pass",
        {"duration": 14, "bugs": [bug("lost-replies", 1)]},
        steps("3 stop store harness; 8 resume harness; 2 resume store"),
        needs_unknowns=True,
    ),
    Scenario(
        "copies-wiped-before-their-audit",
        "pass",
        {"duration": 44, "harness.audit_delay": "12s"},
        steps(
            "34 kill primary-1 follower-1 leader commit-1; 0 empty primary-1 follower-1 commit-1;"
            "0 start primary-1 follower-1 commit-1"
        ),
    ),
    Scenario(
        "faults-keep-coming",
        "pass",
        {
            "duration": 66,
            "store.shards": 2,
            "bugs": [bug("lost-replies", 1, count=6)],
            "faults": [
                fault(1, "kill", "leader", 1, every="7s"),
                fault(2, "pause", "harness", 3, share="1/3", every="5s"),
                fault(3, "partition", "commit", 2, share="1/3", every="4s"),
                fault(4, "kill", "worker", 1, share="1/2", every="11s"),
            ],
        },
        steps(";".join(f"3 stop {node}; 3 resume {node}" for node in _COPIES * 2)),
        needs_unknowns=True,
    ),
    # Were the lost share not taken up, little over half of the load would commit.
    Scenario(
        "survivor-takes-the-load",
        "pass",
        {"duration": 20, "load.rate": 300, "pass.min_load": 0.75},
        steps("1 kill worker-1"),
    ),
    Scenario(
        "controls",
        "pass",
        {
            "duration": 18,
            "bugs": [bug("redelivery", 1), bug("replica-behind", 2)],
            "faults": [fault(4, "kill", "leader", 2), fault(6, "partition", "commit-1", 3)],
        },
    ),
    Scenario(
        "too-little-load",
        "inconclusive",
        {"bank.total": 1, "pass.min_load": 0.8},
        reasons=("too-little-load",),
    ),
    lost("interrupted", "interrupted", "2 stop worker-1 commit-1; 1 interrupt launcher"),
    caught("premature-snapshot", "no-auditors", fault(2, "kill", "auditor")),
    caught("collected-snapshot", "leader-killed", fault(4, "kill", "leader")),
    Scenario(
        "lost-acked-commit-no-log",
        "fail",
        {"duration": 40, "pass.max_pause": "15s", "bugs": [bug("lost-acked-commit", 4)]},
        steps("0 await strike; 0 kill log-1 log-2 log-3"),
    ),
    Scenario(
        "torn-replication-late-alarm",
        "fail",
        {
            "duration": 90,
            "harness.audit_delay": "40s",
            "bugs": [bug("torn-replication", 4)],
            "faults": [fault(10, "wipe", "leader"), fault(20, "kill", "replica-2", 1)],
        },
        blind_seconds=40,
    ),
]
