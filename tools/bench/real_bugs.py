"""Runs a campaign on each release that has a published bug, and prints which bugs it finds."""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from queue import Queue
from typing import Any

from published import BUGS, FROM_DEBIAN, STORES, Bug

RATE = 500
SEEDS = 5_000
CONTROL_RUNS = 2
CORES_A_LANE = 8
PIPELINES = Path("examples/followers")

Result = dict[str, Any]

INSTALLING = threading.Lock()


def install(release: str, releases: Path) -> Path:
    """Gives the path of a release's server."""
    store, _, number = release.partition("-")
    package, server = STORES[store]
    home = releases.resolve() / release
    with INSTALLING:
        if release in FROM_DEBIAN and not (home / "bin").exists():
            unpack_from_debian(release, home)
        elif not (home / "bin" / server).exists():
            create = ["micromamba", "create", "-q", "-y", "-p", home, "-c", "conda-forge"]
            # PostgreSQL 12.3 needs the time zones, and its package does not say so.
            subprocess.run(
                [*create, "tzdata", f"{package}={number}"], check=True, stdout=sys.stderr
            )
    return home / "bin" / server


def unpack_from_debian(release: str, home: Path) -> None:
    """It leaves the machine's own packages as they are."""
    packages, programs = FROM_DEBIAN[release]
    home.mkdir(parents=True, exist_ok=True)
    subprocess.run(["apt-get", "download", *packages], cwd=home, check=True, stdout=sys.stderr)
    for package in home.glob("*.deb"):
        subprocess.run(["dpkg", "-x", package, home], check=True)
    (home / "bin").symlink_to(programs)


def is_packaged(release: str) -> bool:
    return "-" in release and release.partition("-")[0] in STORES


class Hunt:
    """One campaign, whose plan names the store, its server, a rate and what its bugs ask for."""

    def __init__(
        self, bugs: list[Bug], number: int, cores: str, options: argparse.Namespace
    ) -> None:
        folder = options.out / f"{bugs[0].name}-{number}"
        self.cores = cores
        self.open = list(bugs)
        self.folder = folder
        self.options = options
        self.rows: dict[str, str] = {}
        self.tried: set[tuple[str, str]] = set()
        self.release = bugs[0].release
        folder.mkdir(parents=True, exist_ok=True)
        if not (folder / "first-seed").exists():
            (folder / "first-seed").write_text(str(random.randrange(1, 10**9)))
        first = int((folder / "first-seed").read_text())
        (folder / "plan.toml").write_text(self.plan())
        self.arguments = [
            *("campaign", folder / "plan.toml", "--resume", "--out", folder / "campaign"),
            f"--seeds={first}..{first + SEEDS}",
            *self.sets(bugs[0].release, bugs[0].plan),
            *([f"--jobs={options.jobs}"] if options.jobs else []),
        ]

    def plan(self) -> str:
        return f'load.rate = {RATE}\nstore.kind = "{self.release.partition("-")[0]}"\n'

    def command(self, arguments: tuple[Any, ...]) -> list[Any]:
        return [self.options.program, *arguments]

    def run(self) -> dict[str, str]:
        """The campaign rests during a proof, whose time does not count."""
        self.judge_suspects()
        while self.open and self.minutes() < self.options.minutes and self.seconds_left() > 0:
            before = len(self.results())
            self.campaign()
            self.judge_suspects()
            if len(self.results()) == before:
                break
        if not self.options.no_proof:
            self.judge_suspects(with_rivals=True)
        seeds = len(self.results())
        missed = f"missed in {self.minutes():.1f}, {seeds} seeds"
        if not seeds:
            missed = "did not start" if self.seconds_left() > 0 else "not tried"
        return {bug.name: missed for bug in self.open} | self.rows

    def judge_suspects(self, with_rivals: bool = False) -> None:
        """A shrink may end at a rival, so seeds that have one come last."""
        for bug, result in self.suspects(with_rivals):
            if bug in self.open:
                self.tried.add((bug.name, result["name"]))
                self.judge(bug, result)

    def seconds_left(self) -> float:
        return float(self.options.deadline - time.monotonic())

    def campaign(self) -> None:
        """Goes on until the time is up, or each bug that is still open has a suspect."""
        limit = f"--time={round(self.options.minutes * 60)}s"
        with self.start(*self.arguments, limit, stdout=subprocess.PIPE) as process:
            for _ in process.stdout or []:
                if {bug for bug, _ in self.suspects()} >= set(self.open):
                    process.send_signal(signal.SIGTERM)

    def results(self) -> list[Result]:
        path = self.folder / "campaign" / "results.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        results = [json.loads(line) for line in lines]
        # A run that had failed when its campaign was stopped has no time of its own.
        latest = max((result["at_millis"] for result in results), default=0)
        return [result | {"at_millis": result["at_millis"] or latest} for result in results]

    def minutes(self) -> float:
        return max((result["at_millis"] for result in self.results()), default=0) / 60_000

    def suspects(self, with_rivals: bool = False) -> list[tuple[Bug, Result]]:
        return [
            (bug, result)
            for result in self.results()
            for bug in self.open
            if result["verdict"] == "fail"
            and result["at_millis"] <= self.options.minutes * 60_000
            and (bug.name, result["name"]) not in self.tried
            and bug.fits(result["failure"], result["ingredients"])
            and (with_rivals or not bug.has_rival(result["ingredients"]))
        ]

    def judge(self, bug: Bug, result: Result) -> None:
        proof = "not proved" if self.options.no_proof else self.proof(bug, result)
        print(f"{bug.name}: {result['name']}: {proof or 'another failure'}\n", end="", flush=True)
        if proof:
            word = "suspected" if self.options.no_proof else "proved"
            self.rows[bug.name] = f"{word} at {result['at_millis'] / 60_000:.1f}"
            self.open.remove(bug)

    def proof(self, bug: Bug, result: Result) -> str:
        """What the shrunk plan has; empty unless that is this bug's, and passes on the control."""
        small = self.folder / f"shrunk-{result['name']}"
        if not small.exists():
            self.start(
                *("shrink", self.folder / "campaign" / result["name"], "--out", small),
                f"--time={round(self.options.shrink_minutes * 60)}s",
                "--repeats=2",
                *([f"--jobs={self.options.jobs}"] if self.options.jobs else []),
            ).wait()
        plan = small / "plan.toml"
        if not plan.exists():
            return ""
        use = re.search(r"^(?:ingredients\.)?use = \[(.*?)]", plan.read_text(), re.M | re.S)
        names = re.findall(r"[a-z0-9-]+", use[1]) if use else []
        if not bug.fits(result["failure"], names) or bug.has_rival(names):
            return ""
        keys = self.sets(bug.control, bug.control_keys)
        folders = [small / f"control-{bug.name}-{number}" for number in range(CONTROL_RUNS)]
        controls = [self.start("run", plan, "--out", out, *keys) for out in folders]
        if any([control.wait() for control in controls]):
            return ""
        for out in folders:
            shutil.rmtree(out)
        has = ", ".join(f"`{name}`" for name in names) or "no ingredient"
        return f"{has}. {plan.read_text().splitlines()[0].lstrip('# ')}"

    def sets(self, release: str, keys: tuple[str, ...]) -> list[str]:
        if is_packaged(release):
            keys = (f"store.options.binary={install(release, self.options.releases)}", *keys)
        return [f"--set={key}" for key in keys]

    def start(self, *arguments: Any, stdout: int | None = None) -> subprocess.Popen[bytes]:
        """The process is told to stop at the deadline."""
        with open(self.folder / "log", "a") as log:
            process = subprocess.Popen(
                ["taskset", "-c", self.cores, *self.command(arguments)],
                stdin=subprocess.DEVNULL,
                stdout=stdout or log,
                stderr=log,
            )
        timer = threading.Timer(self.seconds_left(), process.terminate)
        timer.daemon = True
        timer.start()
        return process


class PipelineHunt(Hunt):
    """A connector is no part of a throwaway cluster, so an example's script and plan supply it."""

    def plan(self) -> str:
        return (PIPELINES / "debezium-campaign.toml").read_text()

    def sets(self, release: str, keys: tuple[str, ...]) -> list[str]:
        return []

    def command(self, arguments: tuple[Any, ...]) -> list[Any]:
        return [
            "env",
            f"PROGRAM={Path(self.options.program).resolve()}",
            f"DEBEZIUM={self.release.partition('-')[2]}.Final",
            f"VERB={arguments[0]}",
            *("sh", PIPELINES / "debezium.sh", *arguments[1:]),
        ]

    def proof(self, bug: Bug, result: Result) -> str:
        """The seed's whole plan must pass on the control."""
        plan = self.folder / "campaign" / f"{result['name']}.toml"
        self.release = bug.control
        status = self.start("run", plan, "--out", self.folder / f"control-{result['name']}").wait()
        self.release = bug.release
        return "not shrunk" if status == 0 else ""


def parse(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 tools/bench real-bugs", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="such as 'pg-*'; default: all")
    parser.add_argument("--minutes", type=float, default=20, help="for each campaign; default: 20")
    parser.add_argument("--tries", type=int, default=1, help="campaigns on each; default: 1")
    parser.add_argument("--shrink-minutes", type=float, default=10, help="default: 10")
    parser.add_argument("--no-proof", action="store_true", help="skips the shrinks and controls")
    parser.add_argument(
        "--within", type=float, default=24 * 60, metavar="MINUTES", help="for all of it together"
    )
    parser.add_argument("--install", action="store_true", help="only installs the releases")
    parser.add_argument(
        "--cores",
        action="append",
        metavar="LIST",
        help="as for taskset; give several for campaigns side by side; default: each eight cores",
    )
    parser.add_argument("--jobs", type=int, help="runs at once; default: the campaign's own")
    parser.add_argument(
        "--releases",
        type=Path,
        # Not in a home folder, since root starts PostgreSQL as another user.
        default=Path("/var/tmp/ledgerwatch-releases"),
        help="has a folder such as mysql-8.4.2 for each, or gets it from conda-forge",
    )
    parser.add_argument("--program", default="./ledgerwatch")
    parser.add_argument(
        "--out", type=Path, help="goes on with the campaigns that it has; default: a new folder"
    )
    options = parser.parse_args(arguments)
    for pattern in options.patterns:
        if not any(fnmatch(bug.name, pattern) for bug in BUGS):
            parser.error(f"no bug matches {pattern}; there are {', '.join(b.name for b in BUGS)}")
    return options


def lanes_of_this_machine() -> list[str]:
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    starts = range(0, max(1, len(cores) - CORES_A_LANE + 1), CORES_A_LANE)
    return [",".join(cores[start : start + CORES_A_LANE]) for start in starts]


def hunt(
    bugs: list[Bug], number: int, lanes: Queue[str], options: argparse.Namespace
) -> dict[str, str]:
    cores = lanes.get()
    try:
        kind = PipelineHunt if bugs[0].release.startswith("debezium") else Hunt
        return kind(bugs, number, cores, options).run()
    except subprocess.CalledProcessError as failure:
        return {bug.name: f"{failure.cmd[-1]} was not installed" for bug in bugs}
    finally:
        lanes.put(cores)


def main(arguments: list[str]) -> int:
    options = parse(arguments)
    chosen = [bug for one in options.patterns for bug in BUGS if fnmatch(bug.name, one)]
    chosen = list(dict.fromkeys(chosen))
    if options.install:
        controls = [] if options.no_proof else [bug.control for bug in chosen]
        for release in filter(is_packaged, [bug.release for bug in chosen] + controls):
            install(release, options.releases)
        return 0

    options.out = options.out or Path(tempfile.mkdtemp(prefix="ledgerwatch-real-bugs-"))
    options.deadline = time.monotonic() + options.within * 60
    print(f"the campaigns are in {options.out}", flush=True)
    campaigns: dict[tuple[str, tuple[str, ...]], list[Bug]] = {}
    for bug in chosen:
        campaigns.setdefault((bug.release, bug.plan), []).append(bug)
    lanes: Queue[str] = Queue()
    for cores in options.cores or lanes_of_this_machine():
        lanes.put(cores)
    with ThreadPoolExecutor(lanes.qsize()) as pool:
        tries = [
            pool.submit(hunt, bugs, number, lanes, options)
            for number in range(1, options.tries + 1)
            for bugs in campaigns.values()
        ]

    print("| bug | release | each try, with its minutes |\n|---|---|---|")
    for bug in chosen:
        ends = "; ".join(one.result()[bug.name] for one in tries if bug.name in one.result())
        print(f"| {bug.name}{' (disputed)' * bug.disputed} | {bug.release} | {ends} |")
    return 0
