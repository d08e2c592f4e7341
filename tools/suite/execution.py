"""Runs one job, and keeps its files if it fails."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from .durations import is_quick
from .jobs import JAVA, Job, Needs, class_path

HUNG_SECONDS = 45 * 60
# Linux divides the cores among sessions by these, and only then by each process's priority.
# Five steps are a factor of three.
SESSION_NICENESS = {Needs.SPARE_TIME: 19, Needs.LANES: -5}
# Enough tests at once to keep the common pool full of seeds.
SIMULATION_FLAGS = [
    "-XX:+UseParallelGC",
    "-Djunit.jupiter.execution.parallel.mode.default=concurrent",
    "-Djunit.jupiter.execution.parallel.config.fixed.parallelism=8",
    "-Djunit.jupiter.execution.parallel.config.fixed.max-pool-size=8",
]


@dataclass(frozen=True)
class Outcome:
    """`status` is successful, failed or aborted."""

    status: str
    test: str
    reason: str = ""


@dataclass(frozen=True)
class Result:
    job: Job
    seconds: float
    outcomes: list[Outcome]
    folder: Path

    @property
    def failures(self) -> list[Outcome]:
        return [outcome for outcome in self.outcomes if outcome.status == "failed"]


running: set[subprocess.Popen] = set()


def execute(job: Job, folder: Path, lanes: int, cores: list[int]) -> Result:
    """The folder's path must be short, for servers' sockets, and open to the servers' users."""
    folder.mkdir()
    folder.chmod(0o755)
    command = ["taskset", "-c", ",".join(map(str, cores))]
    if job.needs is Needs.SPARE_TIME:
        command += ["chrt", "--idle", "0"]
    command += job.command or java_command(job, folder, lanes)
    began = time.monotonic()
    with (folder / "output.txt").open("w") as output:
        process = subprocess.Popen(
            command,
            cwd=job.module,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    running.add(process)
    # Only root may raise a share, and a kernel that does not group by session has no such file.
    with contextlib.suppress(OSError):
        Path(f"/proc/{process.pid}/autogroup").write_text(str(SESSION_NICENESS.get(job.needs, 0)))
    try:
        process.wait(HUNG_SECONDS)
    except subprocess.TimeoutExpired:
        end(process, signal.SIGKILL)
    running.discard(process)
    result = Result(job, time.monotonic() - began, outcomes(job, folder, process.wait()), folder)
    if not result.failures:
        shutil.rmtree(folder, ignore_errors=True)
    return result


def end(process: subprocess.Popen, how: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, how)


def jvm_flags(job: Job) -> list[str]:
    """The optimising compiler repays only a test that computes for long in its own JVM."""
    if job.needs is Needs.SPARE_TIME:
        return SIMULATION_FLAGS
    if is_quick(job) or "IT" in job.name:
        return ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
    return ["-XX:+UseSerialGC"]


def java_command(job: Job, folder: Path, lanes: int) -> list[str]:
    (folder / "tests.txt").write_text("\n".join(job.tests))
    (folder / "results.txt").touch()
    return [
        JAVA,
        "-ea",
        *jvm_flags(job),
        f"-Djava.io.tmpdir={folder}",
        f"-Dlanes={lanes}",
        f"-Dledgerwatch.classes={job.module / 'target/test-class-archive'}",
        *("-cp", class_path(job.module)),
        "io.ledgerwatch.testing.RunTests",
        *(str(folder / name) for name in ("tests.txt", "results.txt")),
    ]


def outcomes(job: Job, folder: Path, status: int) -> list[Outcome]:
    """A test of which nothing was heard has failed, whatever the exit status."""
    ended = Outcome("failed" if status else "successful", job.name, f"exit status {status}")
    if job.command:
        return [ended]
    lines = (folder / "results.txt").read_text().splitlines()
    heard = [Outcome(*line.split("\t", 2)) for line in lines if line != "end"]
    if "end" not in lines:
        heard.append(Outcome("failed", job.name, "its JVM ended before its tests had"))
    silent = [
        Outcome("failed", test, "it did not run")
        for test in job.tests
        if not any(one.test.startswith(test) or test.startswith(one.test) for one in heard)
    ]
    return heard + silent + ([ended] if status else [])
