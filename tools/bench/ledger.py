"""Times Ledgerwatch, or pgbench, on the function of examples/ledger, with 1,000 fee accounts.

python3 tools/bench/ledger.py ledgerwatch
python3 tools/bench/ledger.py pgbench --clients 64 128
python3 tools/bench/ledger.py failover --seconds 60
"""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path

from postgresql import Rates, summarize
from postgresql_run import Cluster, profile, sql

PLAN = "examples/ledger/ledger.toml"
ACCOUNTS = 100_000

SETTINGS = [
    f"bank={{accounts={ACCOUNTS},total={ACCOUNTS * 1000}}}",
    "load={style='custom',rate='max',skew=0,repeat=0.01,fee=2,fee_accounts=1000}",
    "faults=[]",
]

PAYMENT = rf"""
\set source random(0, {ACCOUNTS - 1})
\set target random(0, {ACCOUNTS - 1})
\set amount random(1, 5)
\set fees random(0, 999)
\set n :n + 1
SELECT ledgerwatch.pay(:round::text || '-' || :client_id::text || '-' || :n::text,
  :source, :target, :amount, :fees);
"""

# pgbench cannot set a search path through a pooler.
PAY = """
CREATE FUNCTION ledgerwatch.pay(text, bigint, bigint, bigint, bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = ledgerwatch
AS 'BEGIN RETURN transfer($1, $2, $3, $4, $5, 2); END'"""

# A stray row is a violation, after which `--keep-store` leaves the cluster up with no harness.
STRAY = "SET search_path = ledgerwatch; INSERT INTO wallet VALUES (-1, 1)"


def ledgerwatch(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    cluster = Cluster(folder, f"--set=duration={options.seconds}s", *settings, plan=PLAN)
    cluster.await_phase("load")
    rates = Rates(cluster)
    time.sleep(options.seconds / 4)
    seen = profile(cluster, options.seconds / 5)
    summarize(cluster, rates, options.seconds / 15)
    print(seen)


def failover(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    fault = f"--set=faults=[{{at='{options.seconds // 2}s',action='failover'}}]"
    ledgerwatch(folder, options, [*settings, fault])


def pgbench(folder: Path, options: argparse.Namespace, settings: list[str]) -> None:
    cluster = Cluster(folder, "--keep-store", *settings, "--set=load.rate=100", plan=PLAN)
    try:
        cluster.await_phase("load")
        urls = cluster.urls()
        sql(urls[0], f"{PAY}; {STRAY}")
        cluster.await_phase("ended")
        script = folder / "payment.sql"
        script.write_text(PAYMENT)
        way = ["-Mprepared", urls[0]]
        for node in cluster.read("nodes.json"):
            if node["name"] == "pooler":
                way = ["-Mextended", f"postgresql://postgres@{node['address']}/postgres"]
        for turn, clients in enumerate(options.clients):
            command = ["pgbench", "-n", f"-f{script}", "-Dn=0", f"-Dround={turn}", f"-c{clients}"]
            command += ["-j8", f"-T{options.seconds}", *way]
            bench = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            seen = profile(cluster, options.seconds / 2)
            rate = re.findall(r"tps = (\d+)", bench.communicate()[0])[0]
            print(f"pgbench, {clients} clients: {rate} committed/s\n{seen}")
    finally:
        cluster.process.terminate()
        cluster.process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    trials = {trial.__name__: trial for trial in (ledgerwatch, failover, pgbench)}
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--set", action="append", default=[], help="a key of the plan")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--clients", type=int, nargs="+", default=[64], help="of pgbench")
    options = parser.parse_args()
    settings = [f"--set={setting}" for setting in SETTINGS + options.set]
    with tempfile.TemporaryDirectory() as folder:
        trials[options.trial](Path(folder), options, settings)


main()
