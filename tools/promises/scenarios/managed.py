"""Stores that elect, shard or feed a topic, and a team's own ledger, while both sides fail."""

from typing import Any

from .shape import LATE, MEMBERS, Scenario, bug, fault, steps

_THIRD = {"target": "harness", "share": "1/3", "after": "previous", "at": "1s", "for": "4s"}
_LIGHT = {"load.rate": 100, "load.skew": 0.6, "harness.worker_nodes": 3}
SEMI_SYNC = {"store.kind": "mysql", "store.options.replication": "semi-sync"}
_GROUP = {"store.kind": "mysql", "store.options.replication": "group"}
ASYNC = {"store.kind": "mysql", "store.options.replication": "async"}
MARIADB = {"store.kind": "mariadb"}
POSTGRESQL = {"store.kind": "postgresql", "store.options.subscriber": "none"}
_PATRONI = POSTGRESQL | {"store.options.manager": "patroni", "store.options.ttl": "12s"}
_SHARDS = {"store.kind": "mongodb", "store.options.shards": 2, "load.rate": 50}
_GROUPS = {"store.commit_groups": 3, "load.rate": 1_000}
_TOPIC = {"store.kind": "postgresql", "store.options.downstream": "dbz_publication"}
_FEES = {"load.fee": 2, "load.fee_accounts": 50, "bank.total": 5_000_003}
_LEDGER = _FEES | {
    "load.style": "custom",
    "load.repeat": 0.1,
    "store.options.account_table": "wallet",
    "store.options.account_id": "number",
    "store.options.account_balance": "funds",
    "checks": [
        {
            "name": "entries balance",
            "query": "SELECT payment FROM entry WHERE payment IS NOT NULL"
            " GROUP BY payment HAVING sum(amount) <> 0",
        }
    ],
}
_POOLED = {"store.options.pooler": "pgbouncer"}
# No worker dies with a reply in its hands, so a count has one right answer.
_A_THIRD_FAILS = "1 kill leader log-2; 0 stop worker-1; 3 resume worker-1"


def deposed(action: str, target: str = "store-leader") -> dict[str, str]:
    return fault(2, action, target, 90, after="ready", until="leader-changed")


def then(action: str, target: str, lasts: int = 2, **more: str) -> dict[str, str]:
    return fault(2, action, target, lasts, after="ready", **more)


def sound(name: str, plan: dict[str, Any], *faults: Any, script: str = "", **more: Any) -> Scenario:
    """A third of the harness fails a second into each fault, and every fifth reply is lost."""
    thirds = ({**_THIRD, "action": action} for action in ("kill", "partition", "pause") * 2)
    both = [one for pair in zip(faults, thirds) for one in pair]
    return Scenario(
        name,
        "pass",
        _LIGHT | {"duration": 20, "faults": both} | plan,
        steps(f"0 lie replies{script}"),
        needs_unknowns=True,
        times_outages=True,
        **more,
    )


def unsound(name: str, plan: dict[str, Any], kind: str, script: str = "", **more: Any) -> Scenario:
    plan = _LIGHT | {"duration": 30} | plan
    return Scenario(name, "fail", plan, steps(_A_THIRD_FAILS + script), kind=kind, **more)


def loses(name: str, plan: dict[str, Any], *faults: Any, script: str = "") -> Scenario:
    return unsound(name, plan | {"faults": [*faults]}, "lost-history", script, in_own_log="undone")


def _mistaken(name: str, kind: str, spoils: str, right: str, wrong: str) -> Scenario:
    wrong = wrong.format(late=f"split_part(id, '-', 3)::int >= {LATE}")
    plan = POSTGRESQL | _LEDGER | _POOLED | {"faults": [fault(1, "kill", "member-3", 1)]}
    return unsound(name, plan, kind, in_own_log=spoils, ledger=("bank.sql", right, wrong))


_WIPED = then("wipe", "store-standby", 1, share="1/2")
ELECTIONS = deposed("kill"), deposed("isolate"), _WIPED
CUT_OFF = fault(6, "isolate", "store-leader", 90, until="leader-changed")
_ONE_WRONG_TOTAL = "; 1 lie total.replica-1"

_MYSQL = [
    sound("mysql-semi-sync", SEMI_SYNC | {"objectives.max_outage": "1s"}, *ELECTIONS),
    sound("mysql-group", _GROUP, *ELECTIONS),
    sound("mariadb-semi-sync", SEMI_SYNC | MARIADB | _FEES, *ELECTIONS),
    loses("mysql-async", ASYNC, CUT_OFF),
    loses("mariadb-async", ASYNC | MARIADB | _FEES, CUT_OFF),
    unsound("mysql-wrong-total", SEMI_SYNC, "wrong-read", _ONE_WRONG_TOTAL, sums_wrongly=True),
]

_UNDER_PATRONI = [
    sound("patroni-synchronous", _PATRONI | {"objectives.max_outage": "60s"}, *ELECTIONS),
    loses(
        "patroni-asynchronous",
        _PATRONI | {"store.options.synchronous_mode": False},
        fault(6, "isolate", "store-leader", 25),
        script="; 0 await new-store-leader; 0 keep_wal member",
    ),
]

_SHARDED = [
    sound(
        "mongodb-sharded",
        _SHARDS,
        {"after": "ready", "at": "1s", "action": "move-chunk"},
        deposed("kill", "shard-leader"),
        then("kill", "router-2"),
        replaced=MEMBERS,
    ),
    loses(
        "mongodb-shard-w1",
        _SHARDS | {"store.options.write_concern": "1"},
        fault(6, "kill", "store-standby", 3),
        fault(2, "kill", "shard-leader", 60, after="previous", until="leader-changed"),
    ),
    # MongoDB's own bug: docs/mongodb-torn-snapshot.md.
    unsound(
        "mongodb-torn-total",
        _SHARDS | {"store.options.total_in": "snapshot", "duration": 150, "bank.accounts": 1_000},
        "wrong-read",
        sums_wrongly=True,
    ),
]

_KAFKA = [
    sound(
        "kafka",
        _TOPIC | {"duration": 30},
        then("kill", "reader"),
        then("pause", "reader"),
        then("wipe", "reader"),
        script="; 4 do crash-connect pipeline; 10 do crash-broker pipeline",
        pipeline=True,
    ),
    unsound(
        "kafka-record-dropped",
        _TOPIC,
        "missing-leg",
        "; 1 do drop-record pipeline",
        struck=("topic",),
        pipeline=True,
    ),
]

_OWN_LEDGER = [
    sound(
        "ledger-under-patroni",
        _PATRONI | _LEDGER | _POOLED,
        deposed("kill"),
        {"after": "ready", "at": "2s", "action": "failover"},
        then("kill", "store-standby", share="1/2"),
        ledger=("bank.sql", "", ""),
    ),
    sound("ledger-on-mysql", SEMI_SYNC | _LEDGER, *ELECTIONS, ledger=("mysql.sql", "", "")),
    _mistaken(
        "ledger-loses-a-fee",
        "missing-leg",
        "threes",
        "WHEN fee_account THEN fee ",
        "WHEN fee_account THEN fee * (NOT (amount = 3 AND {late}))::int ",
    ),
    _mistaken(
        "ledger-pays-twice",
        "repeated-commit",
        "repeats",
        "NOTHING;\n  IF NOT FOUND",
        "NOTHING;\n  IF NOT FOUND AND NOT {late}",
    ),
    _mistaken(
        "ledger-books-wrongly",
        "failed-check",
        "threes",
        "'credit', amount)",
        "'credit', amount + (amount = 3 AND {late})::int)",
    ),
]

_COMMIT_GROUPS = [
    sound(
        "commit-groups",
        _GROUPS | _FEES,
        then("kill", "store-leader"),
        then("partition", "commit", 3, share="1/3"),
        then("wipe", "commit-5"),
        then("kill", "commit", 1),
    ),
    *(
        unsound(
            f"commit-groups-{name}",
            _GROUPS
            | {"bugs": [bug(name, 7)], "faults": [fault(2, "kill", "commit", 1, share="1/3")]},
            kind,
        )
        for name, kind in (
            ("torn-across-groups", "missing-leg"),
            ("lost-acked-commit", ""),
            ("torn-total", "wrong-read"),
        )
    ),
    unsound(
        "commit-groups-restored",
        _GROUPS,
        "lost-history",
        "; 0 kill store; 0.5 back_up store; 0 start store; 0 await commit;"
        "2 kill store; 0 restore store; 0.5 survey primary; 0 start store",
    ),
]

MANAGED = [*_SHARDED, *_MYSQL, *_UNDER_PATRONI, *_KAFKA, *_OWN_LEDGER, *_COMMIT_GROUPS]
