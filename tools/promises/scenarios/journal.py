"""SQL stores whose history is a journal in their own tables."""

from dataclasses import replace

from .managed import ASYNC, CUT_OFF, ELECTIONS, MARIADB, POSTGRESQL, SEMI_SYNC
from .managed import loses, sound, unsound
from .operations import ALL_FOUR, SERIALIZABLE
from .real import REAL
from .shape import MEMBERS, Scenario

WITH_A_JOURNAL = {"store.options.journal": True}
ANY_SQL = {"store.kind": "sql", "store.options.dialect": "postgresql"}

_TRIGGERS = POSTGRESQL | WITH_A_JOURNAL
_NO_TRIGGERS = SEMI_SYNC | WITH_A_JOURNAL
_OPERATIONS = ALL_FOUR | SERIALIZABLE


def _again(name: str) -> Scenario:
    (real,) = (one for one in REAL if one.name == f"postgresql-{name}")
    return replace(real, name=f"journal-{real.name}", plan=real.plan | _TRIGGERS, kept_on=())


JOURNAL = [
    sound("journal-postgresql", _TRIGGERS | _OPERATIONS, *ELECTIONS),
    sound("journal-mysql", _NO_TRIGGERS, *ELECTIONS),
    sound("journal-mariadb", _NO_TRIGGERS | MARIADB | _OPERATIONS, *ELECTIONS),
    *map(_again, ("all-crash", "restored", "blank-reads")),
    loses("journal-mariadb-async", ASYNC | MARIADB | WITH_A_JOURNAL, CUT_OFF),
    *(
        unsound(
            f"journal-{name}-money-moved",
            plan,
            "",
            "; 1 do move-unplaced store-leader",
            struck=MEMBERS,
        )
        for name, plan in (("postgresql", _TRIGGERS), ("mariadb", _NO_TRIGGERS | MARIADB))
    ),
    sound(
        "sql-servers-crash",
        ANY_SQL | _OPERATIONS,
        script="; 2 do crash source; 1 kill worker-1 log-2 leader; 0 empty log-2;"
        "1 start worker-1 log-2 leader; 3 do crash standby; 1 stop worker-2; 3 resume worker-2",
        own_postgresql=True,
    ),
    unsound(
        "sql-money-moved",
        ANY_SQL,
        "",
        "; 1 do move-unplaced source",
        struck=MEMBERS[:2],
        own_postgresql=True,
    ),
]
