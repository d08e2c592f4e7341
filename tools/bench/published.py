"""The published bugs that campaigns are measured with. The product itself knows none of them."""

import re
from collections.abc import Iterable
from dataclasses import dataclass


@dataclass(frozen=True)
class Bug:
    """A failure is credited to it if the shrunk plan has its ingredients, and passes the control.

    Each of `ingredients` is a pattern that one name must match. `plan` has the keys by which a user
    asks for a disputed guarantee or setting. The control is another release, or else further keys.
    """

    name: str
    release: str
    ingredients: tuple[str, ...] = ()
    failure: str = ""
    plan: tuple[str, ...] = ()
    control: str = ""
    control_keys: tuple[str, ...] = ()
    disputed: bool = False
    rivals: str = ""

    def fits(self, failure: str, names: Iterable[str]) -> bool:
        names = list(names)
        return bool(re.match(self.failure, failure)) and all(
            any(re.fullmatch(pattern, name) for name in names) for pattern in self.ingredients
        )

    def has_rival(self, names: Iterable[str]) -> bool:
        """Whether a seed has an ingredient that fails in the same way through another known bug."""
        return any(re.fullmatch(self.rivals, name) for name in names)


# Each store's package on conda-forge, and its server. A release with no number is on the path.
STORES = {
    "postgresql": ("postgresql", "postgres"),
    "mysql": ("mysql-server", "mysqld"),
    "mongodb": ("mongodb", "mongod"),
}

# What conda-forge lacks: the packages, which `apt-get update` makes known, and their programs.
FROM_DEBIAN = {
    "postgresql-15.20": (
        ("postgresql-15=15.20-0+deb12u1", "postgresql-client-15=15.20-0+deb12u1"),
        "usr/lib/postgresql/15/bin",
    ),
}

STATEMENT = "wrong-statement"
MONEY = f"(?!{STATEMENT})"
WRITTEN_AS = ".*, written as "
JOINS_VALUES = "update-(from-values|by-.*-join|by-rule|in-with|from-grouped)"
MOVING_KEY = "clustered-by-balance"
JOURNAL = ("store.options.journal=true",)
GALERA = "store.options.replication=galera"
UNFLUSHED = "store.settings.innodb_flush_log_at_trx_commit"
REPEATABLE = "store.options.isolation=repeatable-read"

BUGS = [
    Bug(
        "pg-update-from-values",
        "postgresql-18.0",
        (JOINS_VALUES,),
        f"{WRITTEN_AS}({JOINS_VALUES})",
        control="postgresql-18.6",
    ),
    Bug(
        "pg-merge-hot-row",
        "postgresql-17.0",
        ("merge.*",),
        f"{WRITTEN_AS}merge",
        control="postgresql-18.6",
    ),
    Bug(
        "pg-returning-old",
        "postgresql-18.4",
        ("returning-old", "before-trigger"),
        f"{WRITTEN_AS}returning-old",
        control="postgresql-18.6",
    ),
    Bug(
        "pg-on-conflict-skew",
        "postgresql-18.6",
        ("deposit-after-(insert|upsert)",),
        f"{STATEMENT}-each-deposit",
        control="postgresql-15.20",
        rivals="deposit-after-address-range",
    ),
    Bug(
        "pg-serializable-insert-skew",
        "postgresql-12.3",
        ("limits",),
        f"{STATEMENT}-no-limit",
        JOURNAL,
        "postgresql-15.20",
        rivals="buy-after-another-index",
    ),
    Bug(
        "pg-index-concurrently",
        "postgresql-14.3",
        (".*index.*-concurrently",),
        f"{STATEMENT}-the-newest",
        JOURNAL,
        "postgresql-14.5",
    ),
    Bug(
        "pg-bitmap-vacuum",
        "postgresql-17.0",
        ("vacuum-entries", "no-standby-feedback|replace-.*|undone-entries"),
        f"{STATEMENT}-(entries-are-found|counts|slow-reader)",
        control="postgresql-15.20",
        rivals="migrate-entries",
    ),
    Bug(
        "pg-publication-add-table",
        "postgresql-17.0",
        ("periods",),
        f"{STATEMENT}-periods",
        control="postgresql-15.20",
    ),
    Bug(
        "pg-cluster-savepoint",
        "postgresql-18.6",
        ("migrate-entries",),
        f"{STATEMENT}-.*entries",
        control="postgresql-15.20",
    ),
    Bug(
        "mysql-online-rebuild",
        "mysql-8.4.2",
        ("optimize.*|.*in-place",),
        f"damaged-row|{STATEMENT}-(entries|totals|counts)",
        control="mysql-9.6.0",
        rivals=MOVING_KEY,
    ),
    Bug(
        "mysql-xa-crash",
        "mysql-8.0.29",
        ("two-phase.*",),
        MONEY,
        control="mysql-8.4.2",
        rivals=MOVING_KEY,
    ),
    Bug("mongodb-unique-index", "mongodb-5.0.1", ("requests",), STATEMENT, control="mongodb-5.0.3"),
    Bug(
        "mongodb-chunk-move",
        "mongodb-6.0.12",
        ("slow-.*|posting-first", "two-shards"),
        "missing-leg|wrong-amount",
        control="mongodb-6.0.16",
    ),
    Bug(
        "etcd-compacted-read-in-txn",
        "etcd",
        (".*-the-past",),
        control_keys=("ingredients.use=['compact', 'read-before-and-after']",),
    ),
    Bug("debezium-restart", "debezium-3.6.0", failure="missing-", control="debezium-3.7.1"),
    Bug(
        "pg-long-fork",
        "postgresql-18.6",
        failure=f"{STATEMENT}-one-order",
        plan=("store.options.one_order=true", "ingredients.draw=[]"),
        control_keys=("store.options.one_order=false",),
        disputed=True,
    ),
    Bug(
        "mariadb-lost-update",
        "mariadb",
        failure="lost-update|wrong-amount",
        plan=("load.style=read-write", REPEATABLE),
        control_keys=("store.settings.innodb_snapshot_isolation=ON",),
        disputed=True,
    ),
    Bug(
        "mysql-fractured-read",
        "mysql-8.4.2",
        ("read-around-a-write",),
        STATEMENT,
        ("ingredients.use=['read-around-a-write']", REPEATABLE),
        control_keys=("store.options.isolation=serializable",),
        disputed=True,
    ),
    Bug(
        "galera-stale-read",
        "mariadb",
        failure="wrong-read",
        plan=(GALERA, "store.options.fresh_reads=true", "store.options.sync_wait=false"),
        control_keys=("store.options.sync_wait=true",),
        disputed=True,
    ),
    Bug(
        "galera-crash-all",
        "mariadb",
        failure="lost-history|missing-commit",
        plan=(GALERA, f"{UNFLUSHED}=0"),
        control_keys=(f"{UNFLUSHED}=1",),
        disputed=True,
    ),
]
