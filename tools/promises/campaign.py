"""Makes one real campaign, and watches each of its seeds as a run of its own."""

import os
import signal
import subprocess
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from checks.ending import EXIT_STATUS
from driver import POLL_SECONDS, RESIDENT, RUN_SECONDS, WRAPPERS, Driver
from scenarios import Scenario
from truth import json_lines


def drive_campaign(scenario: Scenario, folder: Path, command: list[str], jar: Path) -> None:
    beside = Path(f"{folder}.setup")
    beside.mkdir()
    whole = Driver(scenario, beside, command, jar)
    seeds = [Driver(one, folder.parent / one.name, command, jar) for one in scenario.seeds]
    with ExitStack() as running:
        words = "campaign", whole.prepare(running, {}), "--out", folder, "--keep", "--jobs=1"
        out = running.enter_context((beside / "campaign.txt").open("w"))
        campaign = subprocess.Popen(
            [*command, *words, f"--seeds=1..{len(seeds)}"],
            env=whole.environment | _with_the_recorder(folder, beside, jar),
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
        )
        running.callback(campaign.wait)
        running.callback(campaign.terminate)
        for seed in seeds:
            seed.own_nodes = whole.own_nodes
            _follow(seed, campaign)
        status = campaign.wait(RUN_SECONDS)
        left = _processes_of(folder)
    for pid in left:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    seeds[-1].observed.left_behind = left
    for before, seed in zip(seeds, seeds[1:]):
        lives = _lives(before.folder) & _lives(seed.folder)
        seed.observed.warm_nodes = sorted(life.partition(".")[0] for life in lives)
    for seed in seeds:
        seed.observed.campaign = {"status": status, "results": json_lines(folder / "results.jsonl")}
        seed.gather()


def _with_the_recorder(folder: Path, beside: Path, jar: Path) -> dict[str, str]:
    """Without jars in the plan, a wrapper is looked for only on Java's own class path."""
    notice = beside / "wrappers.jar"
    with zipfile.ZipFile(notice, "w") as archive:
        archive.writestr(WRAPPERS, RESIDENT)
    options = f'"-javaagent:{jar}" "-Xbootclasspath/a:{notice}"'
    return {"JAVA_TOOL_OPTIONS": options, "PROMISES_CAMPAIGN": str(folder)}


def _verdict(folder: Path) -> str | None:
    """Once the campaign has written this seed's line."""
    with suppress(ValueError):  # half a line
        for line in json_lines(folder.with_name("results.jsonl")):
            if line["name"] == folder.name:
                return str(line["verdict"])
    return None


def _follow(seed: Driver, campaign: subprocess.Popen[bytes]) -> None:
    """A seed has no exit status, so the verdict of its line stands for one."""
    started = time.monotonic()
    with ThreadPoolExecutor() as pool:
        meddling = pool.submit(seed.meddle, campaign.pid)
        try:
            while not _verdict(seed.folder) and campaign.poll() is None:
                if time.monotonic() - started > RUN_SECONDS:
                    raise TimeoutError(f"{seed.folder} had not ended after {RUN_SECONDS} s")
                seed.watch()
                time.sleep(POLL_SECONDS)
            seed.watch()
        finally:
            seed.ended.set()
        meddling.result()
    seed.observed.seconds = time.monotonic() - started
    seed.observed.exit_status = EXIT_STATUS.get(_verdict(seed.folder) or "")


def _lives(run: Path) -> set[str]:
    return {file.stem for file in run.glob("record/*.calls")}


def _processes_of(folder: Path) -> list[int]:
    """A warm process has no run on its command line, but has the campaign's environment."""
    mark, found = os.fsencode(f"PROMISES_CAMPAIGN={folder}"), []
    for file in Path("/proc").glob("[0-9]*/environ"):
        with suppress(OSError):
            if mark in file.read_bytes().split(b"\0"):
                found.append(int(file.parent.name))
    return found
