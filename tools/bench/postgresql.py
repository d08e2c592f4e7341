"""Times Ledgerwatch, or pgbench, on the throwaway cluster of examples/postgresql-full.toml.

python3 tools/bench/postgresql.py ledgerwatch --set load.rate=max
python3 tools/bench/postgresql.py tenant --seconds 120
python3 tools/bench/postgresql.py faults
python3 tools/bench/postgresql.py pgbench --set store.options.subscriber=behind-standbys
"""

import argparse
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from postgresql_findings import instant
from postgresql_run import Cluster, profile, sql

FIRST_SLOT = 1_000_000_000
SLOTS = 102_400

# Ledgerwatch's three writes, in key order, but with no read before them and no condition.
# pgbench's own Zipf needs an exponent above 1; a uniform draw to the power 2.5 is skew 0.6.
TRANSFER = rf"""
\set one int((:accounts - 1) * pow(random(0, 999999999) / 1e9, 2.5))
\set other int((:accounts - 1) * pow(random(0, 999999999) / 1e9, 2.5))
\set low least(:one, :other)
\set high greatest(:one, :other)
\set amount random(1, 5)
\set slot {FIRST_SLOT} + random(1, {SLOTS})
BEGIN;
UPDATE ledgerwatch.account SET balance = balance - :amount WHERE id = :low;
UPDATE ledgerwatch.account SET balance = balance + :amount WHERE id = :high;
UPDATE ledgerwatch.receipt SET body = :low::text || ' ' || :high::text WHERE id = :slot;
COMMIT;
"""

# A stray row is a violation, after which `--keep-store` leaves the cluster up with no harness.
STRAY = "INSERT INTO ledgerwatch.account VALUES (-1, 1)"

# Another user's write transaction, which holds back the point at which decoding can restart.
TENANT = """
BEGIN; CREATE TEMPORARY TABLE theirs AS SELECT 1; SELECT pg_sleep({seconds}); COMMIT"""

EDIT = "UPDATE ledgerwatch.account SET balance = balance + 5 WHERE id = 7 RETURNING xmin"

FAULTS = """faults=[
  {at="20s", action="kill", target="store-leader", for="5s"},
  {at="50s", action="kill", target="auditor", share="1/3", for="20s"},
  {at="50s", action="kill", target="worker", share="1/3", for="20s"},
  {at="50s", action="kill", target="log", share="1/3", for="20s"}]"""


class Rates(threading.Thread):
    """Notes how many transfers the report has as committed, and the audit's lag."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster = cluster
        self.committed: dict[float, int] = {}
        self.lags = [0.0]
        self.snapshots = [0.0]
        self.leaders: list[str] = []
        self.start()

    def run(self) -> None:
        while self.cluster.running():
            report = self.cluster.read("report.json")
            progress = report["progress"]
            if progress["phase"] == "load":
                self.committed[progress["elapsed_millis"] / 1000] = report["transfers"]["committed"]
                self.lags.append(report["now"]["audit_lag_millis"] / 1000)
                self.snapshots.append(report["now"]["snapshot_millis"] / 1000)
                if [progress["leader"]] != self.leaders[-1:]:
                    self.leaders.append(progress["leader"])
            time.sleep(0.25)

    def describe(self, step: float) -> str:
        """Thousands committed a second, in steps of at least so many seconds."""
        rates, then, before = [], 0.0, 0
        for now, count in list(self.committed.items()):
            if now - then >= step:
                rates.append(f"{now:.0f}s:{(count - before) / (now - then) / 1000:.0f}")
                then, before = now, count
        return (
            f"  k/s: {' '.join(rates)}\n"
            f"  lag at most {max(self.lags):.1f} s, snapshots {max(self.snapshots):.1f} s;"
            f" {len(self.leaders) - 1} changes of the lead"
        )


def begin(folder: Path, seconds: int, settings: list[str]) -> tuple[Cluster, Rates]:
    cluster = Cluster(folder, f"--set=duration={seconds}s", *settings)
    cluster.await_phase("load")
    return cluster, Rates(cluster)


def summarize(cluster: Cluster, rates: Rates, step: float) -> None:
    cluster.process.wait()
    report = cluster.read("report.json")
    transfers, used, pace = report["transfers"], report["resources"], report["now"]["pace"]
    paused = sum(pause["millis"] for pause in report["pauses"]) / 1000
    print(
        f"ledgerwatch: {report['verdict']}, {transfers['verified_per_second']} verified/s,"
        f" {transfers['per_second']} committed/s, {transfers['aborted']} aborted,"
        f" {paused:.1f} s paused, {report['progress']['elapsed_millis'] / 1000:.1f} s in all,"
        f" CPU seconds: harness {used['harness_cpu_millis'] // 1000},"
        f" store {used['store_cpu_millis'] // 1000}\n"
        f"  paced by the audit for {pace['audit_millis'] / 1000:.1f} s {pace['slowest_stage']}\n"
        f"{rates.describe(step)}"
    )
    for reason in report["reasons"]:
        print(" ", reason["text"][:200])


def ledgerwatch(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    cluster, rates = begin(folder, options.seconds, settings)
    time.sleep(options.seconds / 2)
    seen = profile(cluster, min(20, options.seconds / 3))
    summarize(cluster, rates, options.seconds / 15)
    print(seen)


def tenant(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    """The transaction lasts `--seconds`, with 15 s of load before it and 25 s after."""
    cluster, rates = begin(folder, options.seconds + 40, settings)
    time.sleep(15)
    held = (cluster.urls()[0], TENANT.format(seconds=options.seconds))
    threading.Thread(target=sql, args=held).start()
    time.sleep(options.seconds * 0.85)
    seen = profile(cluster, options.seconds * 0.15)
    summarize(cluster, rates, options.seconds / 15)
    print(seen)


def faults(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    """The edit comes at 60 s, while a third of the harness is down."""
    cluster, rates = begin(folder, 90, [f"--set={FAULTS}", *settings])
    time.sleep(60)
    members = cluster.urls()
    primary = next(url for url in members if sql(url, "SELECT pg_is_in_recovery()") == "f")
    edited = time.time()
    xid = sql(primary, EDIT)
    timeline = int(sql(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")[:8], 16)
    while cluster.running() and not cluster.read("report.json")["violations"]:
        time.sleep(0.1)
    for found in cluster.read("report.json")["violations"]:
        wal = cluster.folder / f"data/member-{members.index(primary) + 1}/data/pg_wal"
        dump = [options.bin / "pg_waldump", "-p", wal, f"-t{timeline}", "-n1"]
        record = subprocess.run([*dump, f"-s{found['commit_label']}"], capture_output=True)
        exact = re.search(rf"tx: +{xid},.* COMMIT", record.stdout.decode()) is not None
        print(
            f"{found['kind']} at {found['commit_label']}, {'' if exact else 'NOT '}the edit's"
            f" commit, named after {instant(found['named_at']) - edited:.1f} s"
        )
    summarize(cluster, rates, 1.5)
    report = cluster.read("report.json")
    print("  new primary at", [one["from_millis"] / 1000 for one in report["story"]["leaders"][1:]])
    for pause in report["pauses"]:
        ended = (pause["at_millis"] + pause["millis"]) / 1000
        print(f"  {pause['reason']['code']} until {ended:.1f} s")
    print("  killed", [fault["nodes"] for fault in report["faults"]])


def pgbench(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    cluster = Cluster(folder, "--keep-store", *settings, "--set=load.rate=100")
    try:
        cluster.await_phase("load")
        urls = cluster.urls()
        sql(urls[0], STRAY)
        cluster.await_phase("ended")
        accounts = cluster.read("report.json")["plan"]["bank"]["accounts"]
        ids = f"{FIRST_SLOT} + generate_series(1, {SLOTS})"
        sql(urls[0], f"INSERT INTO ledgerwatch.receipt SELECT {ids}, ''")
        for clients in options.clients:
            drive(cluster, accounts, clients, options)
    finally:
        cluster.process.terminate()
        cluster.process.wait()


def drive(cluster: Cluster, accounts: int, clients: int, options: argparse.Namespace) -> None:
    urls = cluster.urls()
    with tempfile.NamedTemporaryFile("w") as script:
        script.write(f"\\startpipeline{TRANSFER * options.depth}\\endpipeline\n")
        script.flush()
        command = ["pgbench", "-n", "-Mprepared", f"-f{script.name}", f"-Daccounts={accounts}"]
        command += [f"-c{clients}", "-j8", f"-T{options.seconds}", urls[0]]
        if options.tenant:
            held = (urls[0], TENANT.format(seconds=options.seconds))
            threading.Thread(target=sql, args=held).start()
        command.insert(1, f"-P{max(1, options.seconds // 8)}")
        bench = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        seen = profile(cluster, options.seconds / 2)
        said = bench.communicate()[0]
    if bench.returncode:
        raise SystemExit(said)
    transfers = int(re.findall(r"actually processed: (\d+)", said)[0]) * options.depth
    steps = [f"{float(n) * options.depth / 1000:.0f}" for n in re.findall(r"s, (\S+) tps", said)]
    late = catch_up(urls)
    print(
        f"pgbench, {clients} clients: {transfers // options.seconds} committed/s,"
        f" {transfers / (options.seconds + late):.0f}/s on every copy\n"
        f"  k/s: {' '.join(steps)}\n{seen}"
    )


def catch_up(urls: list[str]) -> float:
    """The seconds until every copy shows a commit that is made now."""
    started = time.monotonic()
    mark = sql(
        urls[0],
        "UPDATE ledgerwatch.account SET balance = balance + 1 WHERE id = -1 RETURNING balance",
    )
    for url in urls:
        while sql(url, "SELECT balance FROM ledgerwatch.account WHERE id = -1") != mark:
            time.sleep(0.1)
    return time.monotonic() - started


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    trials = {trial.__name__: trial for trial in (ledgerwatch, tenant, faults, pgbench)}
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--bin", type=Path, default=Path("/usr/lib/postgresql/15/bin"))
    parser.add_argument("--keep", type=Path, help="a new folder in which the run is left")
    parser.add_argument("--set", action="append", default=[], help="a key of the plan")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--clients", type=int, nargs="+", default=[64], help="of pgbench")
    parser.add_argument("--depth", type=int, default=8, help="transactions in pgbench's pipeline")
    parser.add_argument("--tenant", action="store_true", help="beside pgbench, as in that trial")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        place = options.keep or Path(folder)
        place.mkdir(exist_ok=True)
        trials[options.trial](place, options, [f"--set={setting}" for setting in options.set])


if __name__ == "__main__":
    main()
