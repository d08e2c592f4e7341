"""What an operator does to a real store with its own client: harm, and things that look like it.

A deed returns the position of its commit, by the store's own tools.
"""

import re
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable

from own_logs import wal_files, wal_records
from own_servers import pg_ctl
from own_tools import (
    etcd_write,
    etcdctl,
    lsn,
    mariadb,
    mariadb_write,
    mongodb_write,
    own_psql,
    postgresql_write,
    psql,
)

NO_COMMIT = 0
UNPLACED = -1  # there may be a commit, and the store's tools give no position that a report uses

BUSY, QUIET = 7, 4_321  # accounts; the second is rarely drawn
TOO_MUCH = 1_000_000  # more than the whole bank has
HOLD_SECONDS = 300
ACCOUNT = "ledgerwatch.account"
SET = f"UPDATE {ACCOUNT} SET balance = {TOO_MUCH} WHERE id = {BUSY}"
DELETE = f"DELETE FROM {ACCOUNT} WHERE id = {BUSY}"
MOVE = (
    f"UPDATE {ACCOUNT} SET balance = balance + CASE id WHEN {QUIET} THEN 1 ELSE -1 END"
    f" WHERE id IN ({QUIET}, {QUIET + 1})"
)
OWN_COLUMN = f"ALTER TABLE {ACCOUNT} ADD COLUMN visits bigint NOT NULL DEFAULT 0"
SURGERY = "CREATE EXTENSION IF NOT EXISTS pg_surgery SCHEMA public"

Deed = Callable[[Any], int]


def _running(client: Callable[..., Any], *words: str, result: int = NO_COMMIT) -> Deed:
    def deed(member: Any) -> int:
        client(member, *words)
        return result

    return deed


def _revive(member: Any) -> int:
    """Gives the heap a second version of an account, from an update that was rolled back."""
    # In one statement, or a reader would prune the dead version first.
    revive = f"""DO $$ DECLARE dead tid; BEGIN
        BEGIN
          UPDATE {ACCOUNT} SET balance = {TOO_MUCH} WHERE id = {QUIET} RETURNING ctid INTO dead;
          RAISE EXCEPTION 'undo';
        EXCEPTION WHEN raise_exception THEN END;
        PERFORM public.heap_force_freeze('{ACCOUNT}'::regclass, ARRAY[dead]);
      END $$"""
    by_heap = f"SELECT count(*) FROM {ACCOUNT} WHERE id + 0 = {QUIET} AND balance >= 0"
    if psql(member, SURGERY, revive, by_heap) != ["2"]:
        raise ValueError("psql does not show a row too many")
    return NO_COMMIT


def _hold_a_transaction(member: Any) -> int:
    """Another user's, with a write and a snapshot. It ends when the server does."""

    def hold() -> None:
        begin = "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO public.tenant VALUES (1)"
        with suppress(subprocess.SubprocessError):
            psql(member, *begin, f"SELECT pg_sleep({HOLD_SECONDS})", seconds=HOLD_SECONDS)

    psql(member, "CREATE TABLE public.tenant (id int)")
    holder = threading.Thread(target=hold, daemon=True)
    holder.start()
    held = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND backend_xid <> '0'"
    while not psql(member, held):
        if not holder.is_alive():
            raise ValueError("psql could not hold a transaction open")
        time.sleep(0.1)
    return NO_COMMIT


def _edit_with_own_column(member: Any) -> int:
    psql(member, OWN_COLUMN)
    change = f"UPDATE {ACCOUNT} SET visits = 1, balance = balance + 1 WHERE id = {QUIET}"
    return postgresql_write(member, change)


def _delete_and_compact(member: Any) -> int:
    etcdctl(member, "compact", str(etcd_write(member, "del", QUIET)))
    return UNPLACED


def _move_in_a_gap(member: Any) -> int:
    """Drops the run's slots and ends its readers, so that the move may be in no history."""
    psql(
        member,
        "SELECT count(pg_terminate_backend(active_pid, 1000)) FROM pg_replication_slots"
        " WHERE slot_name LIKE 'ledgerwatch%' AND plugin IS NOT NULL AND temporary",
        "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots"
        " WHERE slot_name ~ '^ledgerwatch_[0-9a-f]{8}$' AND NOT active",
        MOVE,
    )
    return UNPLACED


def _strike(pipeline: Any, fault: str) -> str:
    return subprocess.check_output([*pipeline["command"], fault], text=True)


def _drop_record(pipeline: Any) -> int:
    """Kafka Connect prints the record that it drops, with its transaction."""
    (dropped,) = re.findall(r"txId=(\d+)", _strike(pipeline, "drop"))
    data = Path(pipeline["data_dir"], "source")
    records = wal_records(data, wal_files(data / "pg_wal", 1))
    return next(lsn(label) for tx, label, kind in records if (tx, kind) == (dropped, "COMMIT"))


def _edit_and_mend(value: str) -> Deed:
    def deed(member: Any) -> int:
        key = f"ledgerwatch/account/{QUIET:010}"
        held = etcdctl(member, "get", "--print-value-only", key).strip()
        etcd_write(member, "put", QUIET, value)
        etcd_write(member, "put", QUIET, held)
        return UNPLACED

    return deed


DEEDS: dict[str, dict[str, Deed]] = {
    "etcd": {
        "tamper": lambda member: etcd_write(member, "put", BUSY, str(TOO_MUCH)),
        "delete-and-compact": _delete_and_compact,
        "invent-and-mend": _edit_and_mend("999999999"),
        "garble-and-mend": _edit_and_mend("NaN"),
        "defragment": _running(etcdctl, "defrag"),
    },
    "mongodb": {"tamper": lambda member: mongodb_write(member, BUSY, TOO_MUCH)},
    "postgresql": {
        "tamper": lambda member: postgresql_write(member, SET),
        "move": lambda member: postgresql_write(member, MOVE),
        "move-unplaced": _running(psql, MOVE, result=UNPLACED),
        "move-in-a-gap": _move_in_a_gap,
        "revive": _revive,
        "crash-connect": _running(_strike, "crash_connect"),
        "crash-broker": _running(_strike, "crash_broker"),
        "drop-record": _drop_record,
        "kill-row": _running(
            psql,
            SURGERY,
            f"SELECT public.heap_force_kill('{ACCOUNT}'::regclass, array_agg(ctid))"
            f" FROM {ACCOUNT} WHERE id = {QUIET}",
        ),
        "edit-with-own-column": _edit_with_own_column,
        "own-column": _running(psql, OWN_COLUMN, f"UPDATE {ACCOUNT} SET visits = 1 WHERE id < 99"),
        "hold-a-transaction": _hold_a_transaction,
        "roll-back": _running(psql, "BEGIN", SET, "ROLLBACK"),
        "reindex": _running(psql, f"REINDEX TABLE CONCURRENTLY {ACCOUNT}"),
        "rewrite": _running(psql, f"VACUUM FULL {ACCOUNT}", "VACUUM FULL ledgerwatch.receipt"),
        "end-sessions": _running(
            psql,
            "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity"
            " WHERE usename = 'postgres' AND datname IS NOT NULL",
        ),
    },
    "sql": {
        "crash": _running(pg_ctl, "restart"),
        "move-unplaced": _running(own_psql, MOVE, result=UNPLACED),
    },
    "mariadb": {
        "move-unplaced": _running(mariadb, MOVE, result=UNPLACED),
        "tamper": lambda member: mariadb_write(member, MOVE),
        "move-locally": _running(mariadb, "SET wsrep_on = OFF", MOVE, result=UNPLACED),
        "delete-locally": _running(mariadb, "SET wsrep_on = OFF", DELETE, result=UNPLACED),
        "move-unlogged": _running(mariadb, "SET wsrep_on = OFF, sql_log_bin = OFF", MOVE),
        "isolate": _running(mariadb, "SET GLOBAL wsrep_provider_options = 'gmcast.isolate=1'"),
        "rejoin": _running(mariadb, "SET GLOBAL wsrep_provider_options = 'gmcast.isolate=0'"),
        "bootstrap": _running(
            mariadb, "SET GLOBAL wsrep_provider_options = 'pc.bootstrap=YES'", result=UNPLACED
        ),
        "idle-ddl": _running(
            mariadb,
            *["CREATE DATABASE IF NOT EXISTS tenant"] * 2,
            *["CREATE TABLE IF NOT EXISTS tenant.t (id int PRIMARY KEY)"] * 3,
            "DROP TABLE IF EXISTS tenant.none",
            "ALTER TABLE tenant.t ADD COLUMN IF NOT EXISTS id int",
            "FLUSH BINARY LOGS",
            f"ANALYZE TABLE {ACCOUNT}",
        ),
    },
}
