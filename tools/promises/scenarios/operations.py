"""Many legs, currencies, holds and shared limits, under the faults that plain transfers get."""

from dataclasses import replace
from typing import Any

from .basic import CLEAN
from .failures import FAILURES
from .hot import HOT
from .managed import MANAGED, POSTGRESQL, deposed, sound, then, unsound
from .real import REAL
from .shape import Scenario, bug, caught, fault

ALL_FOUR = {"bank.currencies": 3, "load.legs": 5, "load.holds": 0.3, "load.shared_limits": True}
SERIALIZABLE = {"store.options.isolation": "serializable"}

_OTHERS = {one.name: one for one in (*CLEAN, *FAILURES, *HOT, *REAL, *MANAGED)}
_CARDS = ALL_FOUR | {
    "load.style": "custom",
    "load.repeat": 0.05,
    "store.options.account_table": "wallet",
    "store.options.account_key": "key",
    "store.options.account_balance": "funds",
    "store.options.account_currency": "currency",
    "store.options.currency_codes": "EUR, USD, GBP",
}


def _with_operations(scenario: Scenario, more: dict[str, Any] | None = None) -> Scenario:
    plan = scenario.plan | ALL_FOUR | (more or {})
    return replace(scenario, name=f"ops-{scenario.name}", plan=plan)


def _again(names: str, more: dict[str, Any] | None = None) -> list[Scenario]:
    return [_with_operations(_OTHERS[name], more) for name in names.split()]


_LOST_REPLIES = [bug("lost-replies", 1, count=3)]
_PLANTED = [
    caught("lost-insert", "leader-killed", fault(4, "kill", "leader")),
    replace(
        caught("write-skew", "third-paused", script="2 stop auditor-1 log-2 worker-2"),
        kind="broken-limit",
    ),
    caught("resurrected-row", "no-auditors", fault(3, "kill", "auditor")),
    caught("torn-replication", "replies-lost", beside=_LOST_REPLIES),
    caught("lost-acked-commit", "log-cut-off", fault(2, "partition", "log-1")),
]

_REPEATABLE_READ = POSTGRESQL | {"store.options.isolation": "repeatable-read"}

OPERATIONS = [
    *_again("thirds failovers log-disk-empty whole-harness-restarts hot-100-workers-lost"),
    *_again("members-restored tail-lost-with-log-and-workers"),
    *map(_with_operations, _PLANTED),
    *_again("etcd-leaders-fail etcd-restored"),
    *_again("postgresql-leaders-fail postgresql-all-crash postgresql-restored", SERIALIZABLE),
    *_again("mysql-semi-sync mariadb-async", SERIALIZABLE | {"load.fee": 0}),
    *_again("mongodb-leaders-fail", {"load.shared_limits": False}),
    _with_operations(
        unsound("postgresql-write-skew", _REPEATABLE_READ, "broken-limit", in_own_log="skews")
    ),
    sound(
        "ops-own-ledger",
        POSTGRESQL | _CARDS,
        deposed("kill"),
        then("kill", "store-standby", share="1/2"),
        ledger=("cards.sql", ">= -50", ">= 0"),
    ),
]
