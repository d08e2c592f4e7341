"""Times the opening, the snapshots and the finding of damage on examples/STORE-large.toml.

python3 tools/bench/large_bank.py sound
python3 tools/bench/large_bank.py damage --set store.settings.hot_standby_feedback=off
python3 tools/bench/large_bank.py damage --kill auditor-2
python3 tools/bench/large_bank.py sound --store mariadb
"""

import argparse
import mmap
import re
import struct
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import Any, Callable

from postgresql_findings import instant
from postgresql_run import Cluster, sql

PAGE = 8192
INNODB_PAGE = 16_384
PAGES_IN_A_FILE = 131_072
DAMAGE_MILLIS = 25_000
PATIENCE_SECONDS = 120

PINNED = """
SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::bigint FROM pg_replication_slots
WHERE slot_name ~ '^ledgerwatch'"""


class Watch:
    """Follows a run's report, and the most memory that any auditor has had."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.snapshots: list[int] = []
        self.kilobytes = 0

    def until(self, reached: Callable[[Any], bool]) -> Any:
        """The first report of which something holds, or else the last."""
        while True:
            running = self.cluster.running()
            report = self.cluster.read("report.json")
            self.note(report)
            if reached(report) or not running:
                return report
            time.sleep(0.2)

    def note(self, report: Any) -> None:
        took = report["now"]["snapshot_millis"]
        if took and self.snapshots[-1:] != [took]:
            self.snapshots.append(took)
        for node in self.cluster.read("nodes.json"):
            try:
                status = Path(f"/proc/{node['pid']}/status").read_text()
            except OSError:
                continue  # It has ended.
            if node["role"] == "auditor" and (most := re.search(r"VmHWM:\s+(\d+)", status)):
                self.kilobytes = max(self.kilobytes, int(most[1]))

    def figures(self) -> str:
        took = self.snapshots or [0]
        return (
            f"snapshot {median(took) / 1000:.1f} s (most {max(took) / 1000:.1f}),"
            f" auditor {self.kilobytes * 1024 / 1e9:.2f} GB"
        )


def damage_postgresql(cluster: Cluster, account: int) -> None:
    """Adds 7 to a balance in the last standby's file. Its scans soon evict any cached page."""
    standby = cluster.urls()[2]
    row = f"SELECT ctid, balance FROM ledgerwatch.account WHERE id = {account}"
    page, balance = map(int, re.findall(r"\((\d+),\d+\)\|(\d+)", sql(cluster.urls()[0], row))[0])
    name = sql(standby, "SELECT pg_relation_filepath('ledgerwatch.account')")
    part, page = divmod(page, PAGES_IN_A_FILE)
    path = cluster.folder / "data/member-3/data" / (f"{name}.{part}" if part else name)
    with path.open("r+b") as file:
        file.seek(page * PAGE)
        place = file.read(PAGE).index(struct.pack("<2q", account, balance))
        file.seek(page * PAGE + place)
        file.write(struct.pack("<2q", account, balance + 7))


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def damage_mariadb(cluster: Cluster, account: int) -> None:
    """The same on the last node. InnoDB stores the id, 13 bytes of its own, and the balance."""
    path = next((cluster.folder / "data/member-3").glob("**/ledgerwatch/account.ibd"))
    key, was, now = (struct.pack(">Q", 1 << 63 | n) for n in (account, 100, 107))
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        # A page that was split still has its old rows too.
        at = -1
        while (at := data.find(key, at + 1)) >= 0:
            if data[at + 21 : at + 29] == was:
                data[at + 21 : at + 29] = now
                end = (at // INNODB_PAGE + 1) * INNODB_PAGE
                data[end - 4 : end] = struct.pack(">I", crc32c(data[end - INNODB_PAGE : end - 4]))
        data.flush()


DAMAGE = {"postgresql": damage_postgresql, "mariadb": damage_mariadb}


def found(watch: Watch) -> str:
    report = watch.until(lambda now: now["progress"]["load_millis"] >= DAMAGE_MILLIS)
    account = int(report["plan"]["bank"]["accounts"]) * 2 // 3
    DAMAGE[report["plan"]["store"]["kind"]](watch.cluster, account)
    struck = time.time()
    report = watch.until(lambda now: now["violations"] or time.time() - struck > PATIENCE_SECONDS)
    named = [
        entry
        for entry in report["violations"]
        if entry["copies"] == ["replica-2"]
        and [int(one["account"]) for one in entry["accounts"]] == [account]
    ]
    if not named:
        raise SystemExit(f"not named: {report['violations']} {report['reasons']} {watch.figures()}")
    return f"reported after {instant(named[0]['reported_at']) - struck:.1f} s"


def passed(watch: Watch) -> str:
    watch.until(lambda now: now["progress"]["phase"] != "load")
    closing = time.time()
    report = watch.until(lambda now: now["ended"])
    if report["verdict"] != "pass":
        raise SystemExit(f"{report['verdict']}: {report['reasons']} {watch.figures()}")
    paused = sum(pause["millis"] for pause in report["pauses"])
    return (
        f"pass at {report['transfers']['per_second']}/s, paused {paused} ms,"
        f" close {time.time() - closing:.0f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("trial", choices=["sound", "damage"])
    parser.add_argument("--store", choices=list(DAMAGE), default="postgresql")
    parser.add_argument("--kill", metavar="NODE", help="for good, just as the damage is done")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    plan, settings = f"examples/{options.store}-large.toml", options.set
    if options.kill:
        settings.append(
            f'faults=[{{at="{DAMAGE_MILLIS}ms",action="kill",target="{options.kill}"}}]'
        )
    with tempfile.TemporaryDirectory() as folder:
        started = time.time()
        cluster = Cluster(Path(folder), *(f"--set={one}" for one in settings), plan=plan)
        try:
            cluster.await_phase("load")
            line = f"open {instant(cluster.read('report.json')['load_started_at']) - started:.0f} s"
            if options.store == "postgresql":
                line += f", slot holds {int(sql(cluster.urls()[0], PINNED)) / 1e6:.0f} MB"
            print(line, end=", ", flush=True)
            watch = Watch(cluster)
            print((passed if options.trial == "sound" else found)(watch), watch.figures(), sep=", ")
        finally:
            cluster.process.terminate()
            cluster.process.wait()


if __name__ == "__main__":
    main()
