"""A run on a throwaway PostgreSQL cluster, and where its CPU time goes."""

import json
import os
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

PLAN = "examples/postgresql-full.toml"

WAITS = """
SELECT coalesce(wait_event, 'running') FROM pg_stat_activity
WHERE state = 'active' AND query ~ '^(.{0,20}CALL|BEGIN|UPDATE|COMMIT|SELECT ledgerwatch)'"""

DECODERS = "SELECT pid FROM pg_stat_replication WHERE application_name ~ '^ledgerwatch'"


class Cluster:
    """A run of the plan, and the servers that it starts."""

    def __init__(self, folder: Path, *arguments: str, plan: str = PLAN) -> None:
        self.folder = folder / "run"
        self.log = folder / "log"
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                ["./ledgerwatch", "run", plan, f"--out={self.folder}", *arguments],
                stdout=log,
                stderr=log,
            )

    def read(self, name: str) -> Any:
        return json.loads((self.folder / name).read_text())

    def running(self) -> bool:
        return self.process.poll() is None

    def phase(self) -> str:
        started = (self.folder / "report.json").exists()
        return self.read("report.json")["progress"]["phase"] if started else "opening"

    def await_phase(self, phase: str) -> None:
        while self.phase() != phase:
            if not self.running():
                raise SystemExit(self.log.read_text())
            time.sleep(0.2)

    def urls(self) -> list[str]:
        """The primary first, and the subscriber, if there is one, last. Logs our tools in."""
        servers = [node for node in self.read("nodes.json") if node["role"] == "member"]
        os.environ.update(PGPASSFILE=str(self.folder / "data/login/pgpass"), PGPASSWORD="")
        return [f"postgresql://postgres@{node['address']}/postgres" for node in servers]


def sql(url: str, statement: str) -> str:
    return subprocess.check_output(["psql", "-XAtq", url, "-c", statement], text=True).strip()


def busy_ticks(cluster: Cluster, decoders: set[str]) -> Counter[tuple[str, str]]:
    """The CPU time of each of the run's processes, under its job and its id."""
    nodes = {str(node["pid"]): node for node in cluster.read("nodes.json")}
    ticks: Counter[tuple[str, str]] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            title = (process / "cmdline").read_text(errors="replace")
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            grandparent = Path(f"/proc/{fields[1]}/stat").read_text().rpartition(")")[2].split()[1]
        except OSError:
            continue  # It has ended.
        node = nodes.get(process.name) or nodes.get(fields[1]) or nodes.get(grandparent)
        if node:
            named = re.match(r"postgres: \S+: (\w+)", title)
            job = node["name"] if node["role"] in ("member", "auditor") else node["role"]
            if named:
                job += " " + ("clients" if named[1] == "postgres" else named[1])
                job = "decoding" if process.name in decoders else job
            ticks[job, process.name] = int(fields[11]) + int(fields[12])
    return ticks


def profile(cluster: Cluster, seconds: float) -> str:
    """The cores that each job uses, and what the writers on the first primary wait for."""
    primary = cluster.urls()[0]
    decoders = set(sql(primary, DECODERS).split())
    before, started = busy_ticks(cluster, decoders), time.monotonic()
    waits: Counter[str] = Counter()
    samples = 0
    while time.monotonic() - started < seconds:
        waits.update(sql(primary, WAITS).split())
        samples += 1
        time.sleep(0.2)
    jobs: Counter[str] = Counter()
    for (job, _), ticks in (busy_ticks(cluster, decoders) - before).items():
        jobs[job] += ticks
    cores = [f"{name} {n / 100 / seconds:.2f}" for name, n in jobs.most_common(13)]
    busy = [f"{name} {n / samples:.1f}" for name, n in waits.most_common(5)]
    return (
        f"  {jobs.total() / 100 / seconds:.1f} cores: {', '.join(cores)}\n"
        f"  writers: {', '.join(busy)}"
    )
