"""What there is to run: the build's tests, cut into jobs, and the checks that are no tests."""

import os
import re
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
JAVA = str(Path(os.environ["JAVA_HOME"], "bin/java")) if "JAVA_HOME" in os.environ else "java"
SIMULATIONS = "io.ledgerwatch.harness.sim."


class Needs(Enum):
    """What a job needs of the machine."""

    OWN_CORES = "takes all that it is given, so no other job with a clock may share its cores"
    LANE = "has a clock, and about one run's processes"
    LANES = "has a clock, and several runs' processes"
    SPARE_TIME = "has no clock, so it runs at idle priority"


@dataclass(frozen=True)
class Job:
    """Either tests of one module, for one JVM, or a command."""

    name: str
    needs: Needs
    module: Path = ROOT
    tests: tuple[str, ...] = ()
    command: tuple[str, ...] = ()


CHECK_JAVA = Job(
    "java-lint", Needs.SPARE_TIME, command=(".ci/in-copy", *"mvn -B -q test-compile".split())
)
OTHER_CHECKS = [
    Job("script-lint", Needs.SPARE_TIME, command=(".ci/lint",)),
    Job("mutants", Needs.LANES, command=(".ci/in-copy", ".ci/mutants.py")),
    Job("package", Needs.LANE, command=(".ci/check-package",)),
]


def build() -> bool:
    """Compiles the program and its tests, and has each module write down its class path."""
    command = "mvn -B -q -Dquick -DskipTests -pl cli -am package dependency:build-classpath"
    words = [*command.split(), "-Dmdep.outputFile=target/test.classpath"]
    return subprocess.run(words, cwd=ROOT, stdin=subprocess.DEVNULL).returncode == 0


def class_path(module: Path) -> str:
    """The command line is tested as its jar, whose manifest has the release.

    The tests come last, as a class archive can follow no folder on the class path.
    """
    target = module / "target"
    own = next(target.glob("lib/ledgerwatch-cli-*.jar"), target / "classes")
    return f"{own}:{(target / 'test.classpath').read_text()}:{target / 'test-classes'}"


def test_jobs() -> list[Job]:
    modules = [
        tests.parents[2] for depth in ("*", "*/*") for tests in ROOT.glob(f"{depth}/src/test/java")
    ]
    with ThreadPoolExecutor() as pool:
        return [job for jobs in pool.map(jobs_of, modules) for job in jobs]


def jobs_of(module: Path) -> list[Job]:
    """All simulations are one job, so that their seeds share one pool and one warm compiler.

    Otherwise a job is a class, or one method of an `IT` class whose methods share nothing.
    """
    listing = subprocess.check_output(
        [JAVA, "-XX:TieredStopAtLevel=1", "-cp", class_path(module)]
        + ["io.ledgerwatch.testing.ListTests", str(module / "target/test-classes")],
        text=True,
    )
    tests = defaultdict(list)
    for line in listing.splitlines():
        holder, state, tags, test = line.split("\t")
        name = holder.removeprefix("io.ledgerwatch.")
        needs = Needs.LANE
        if holder.startswith(SIMULATIONS):
            name, needs = "simulations", Needs.SPARE_TIME
        elif holder.endswith("IT") and state == "apart":
            name += "." + re.findall(r":(\w+)", test.rpartition("/")[2])[0]
        if "own-cores" in tags:
            needs = Needs.OWN_CORES
        elif "several-runs" in tags:
            needs = Needs.LANES
        tests[name, needs].append(test)
    return [Job(name, needs, module, tuple(ids)) for (name, needs), ids in tests.items()]
