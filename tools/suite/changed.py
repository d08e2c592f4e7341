"""Chooses the jobs that a change can affect, as many as fit in two minutes."""

import re
import subprocess
from pathlib import Path

from .durations import seconds
from .jobs import ROOT, Job, Needs, class_path
from .schedule import lanes_of

LONGEST_SECONDS = 100
LANE_SECONDS = 80
# What the names of a module's whole runs have, where that is not the module's name.
STORES = {"mariadb": "maria|galera|mysql", "mongodb": "mongo", "postgresql": "postgres|subscriber"}


def files_since(revision: str) -> list[Path]:
    commands = (
        ["diff", "--name-only", "-z", revision, "--"],
        "ls-files -oz --exclude-standard".split(),
    )
    listed = "".join(
        subprocess.check_output(["git", *words], cwd=ROOT, text=True) for words in commands
    )
    return [ROOT / name for name in listed.split("\0") if name]


def sources(job: Job) -> set[Path]:
    classes = (re.findall(r"\[class:([\w.]+)", test)[0] for test in job.tests)
    return {job.module / f"src/test/java/{name.replace('.', '/')}.java" for name in classes}


def distance(job: Job, file: Path) -> int | None:
    """0 for a test that has changed, then more for each step away. None if it cannot matter."""
    if file in sources(job):
        return 0
    module = next(folder for folder in file.parents if (folder / "pom.xml").exists())
    if module == job.module:
        return 1 if "IT" not in job.name else 3
    if module == ROOT:
        # Plans, adapters, tools and the manual's examples are used by whole runs alone.
        return 3 if file.name == "pom.xml" or "IT" in job.name else None
    if file.is_relative_to(module / "src/test"):
        return None
    if "IT" in job.name:
        return 2 if re.search(STORES.get(module.name, module.name), job.name, re.I) else 4
    return 2 if f"{module}/target/" in class_path(job.module) else None


def choose(jobs: list[Job], files: list[Path], lanes: int) -> tuple[list[Job], int]:
    """The nearest and quickest first. Also gives how many affected jobs were left out."""
    nearness = {}
    for job in jobs:
        distances = [found for file in files if (found := distance(job, file)) is not None]
        if distances:
            nearness[job] = min(distances)
    chosen, room = [], lanes * LANE_SECONDS
    for job in sorted(nearness, key=lambda job: (nearness[job], seconds(job))):
        spare = job.needs is Needs.SPARE_TIME
        cost = 0 if spare else seconds(job) * lanes_of(job, lanes)
        fits = job.needs is Needs.LANE and seconds(job) <= LONGEST_SECONDS and cost <= room
        if nearness[job] == 0 or spare or fits:
            chosen.append(job)
            room -= cost
    return chosen, len(nearness) - len(chosen)
