"""Measures how many faults an hour a campaign confirms on a throwaway PostgreSQL.

It runs the checkout in the working folder, which may be of an earlier release.
"""

import argparse
import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

PLAN = """
duration = "20s"
bank = { accounts = 2_000, total = 200_000 }
load = { workers = 16, rate = 200 }
store = { kind = "postgresql" }
"""
# Release 0.5.0 has no ingredients, and refuses the key.
NO_INGREDIENTS = "ingredients = { draw = [] }\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=600, help="no run starts after this")
    parser.add_argument("--skip", type=int, default=120, help="the seconds of its start")
    options, more = parser.parse_known_args()
    folder = Path(tempfile.mkdtemp(prefix="ledgerwatch-campaign-"))
    plan = folder / "plan.toml"
    plan.write_text(PLAN + (NO_INGREDIENTS if Path("docs/ingredients.md").exists() else ""))
    command = ["./ledgerwatch", "campaign", str(plan), "--seeds=1..2000", f"--out={folder}/night"]
    began = time.time()
    with (folder / "errors").open("w") as errors, (folder / "lines").open("w") as lines:
        campaign = subprocess.Popen(
            [*command, f"--time={options.seconds}s", *more], stdout=lines, stderr=errors
        )
        time.sleep(options.skip)
        usage = machine_usage(began + options.seconds)
        campaign.wait()
    runs = [json.loads(line) for line in (folder / "lines").read_text().splitlines()]
    others = [run for run in runs if run["verdict"] != "pass"]
    for run in others:
        print(run["name"], run["verdict"], run["text"][:200])
    print(f"{len(runs) - len(others)} of {len(runs)} runs passed")
    print(usage)
    print(figures(runs, began, options.skip, options.seconds))
    print(stages(runs, folder / "night"))
    if not others:
        shutil.rmtree(folder)
    return 0


def machine_usage(until: float) -> str:
    """The cores that each program keeps busy until then, and what the machine writes."""
    began, before, first = time.time(), machine_counters(), process_ticks()
    last = dict(first)
    while time.time() < until:
        time.sleep(0.5)
        last.update(process_ticks())
    seconds = time.time() - began
    programs: Counter[str] = Counter()
    for (pid, program), ticks in last.items():
        programs[program] += ticks - first.get((pid, program), 0)
    machine = {name: (now - before[name]) / seconds for name, now in machine_counters().items()}
    cores = {name: ticks / 100 / seconds for name, ticks in programs.most_common(9)}
    return "\n".join(
        ", ".join(f"{name} {value:.1f}" for name, value in each.items())
        for each in (machine, cores)
    )


def machine_counters() -> dict[str, float]:
    stat = Path("/proc/stat").read_text()
    user, nice, system, _, waiting, hard, soft, stolen = map(int, stat.split()[1:9])
    written = Path("/proc/vmstat").read_text().split("pgpgout ")[1].split()[0]
    return {
        "cores in programs": (user + nice) / 100,
        "in the kernel": (system + hard + soft) / 100,
        "waiting for the disk": waiting / 100,
        "stolen": stolen / 100,
        "new processes and threads a second": int(stat.split("processes ")[1].split()[0]),
        "MB written a second": int(written) / 1024,
    }


def process_ticks() -> dict[tuple[str, str], int]:
    """By process id and program. A process that lives for under half a second may be missed."""
    ticks = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            head, _, tail = (process / "stat").read_text().rpartition(") ")
            program = head.partition("(")[2].split("/")[0]
            if program == "java":
                line = (process / "cmdline").read_text()
                roles = ("auditor", "worker", "log-")
                named = (role for role in roles if f"\0{role}" in line or f"={role}" in line)
                program = next(named, "launcher").rstrip("-")
        except OSError:
            continue
        ticks[process.name, program] = sum(map(int, tail.split()[11:13]))
    return ticks


def stages(runs: list[dict], night: Path) -> str:
    """Medians over the later half of the runs whose folders are there, as with --keep."""
    seconds: dict[str, list[float]] = {}
    for run in runs[len(runs) // 2 :]:
        folder = night / run["name"]
        if run["verdict"] != "pass" or not folder.exists():
            continue
        report = json.loads((folder / "report.json").read_text())
        load = moment(run["figures"]["started_at"])
        millis = report["progress"]["load_millis"] + sum(p["millis"] for p in report["pauses"])
        ends = {
            "cluster": (folder / "state/wiring.json").stat().st_mtime,
            "opening": load,
            "load": load + millis / 1000,
            "close": (folder / "state/facts.json").stat().st_mtime,
            "stop": (folder / "report.json").stat().st_mtime,
        }
        start = folder.with_suffix(".toml").stat().st_mtime
        for stage, end in ends.items():
            seconds.setdefault(stage, []).append(end - start)
            start = end
    return ", ".join(f"{stage} {statistics.median(each):.1f} s" for stage, each in seconds.items())


def moment(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def figures(runs: list[dict], began: float, skip: int, seconds: int) -> str:
    """Only a run that passed has confirmed its faults. They are spread over its load and close."""
    faults = steady = 0.0
    for run in (run for run in runs if run["verdict"] == "pass"):
        start, stop = moment(run["figures"]["started_at"]) - began, run["at_millis"] / 1000
        count = sum(run["faults"].values())
        faults += count
        steady += count * max(0, min(stop, seconds) - max(start, skip)) / (stop - start)
    end = max(run["at_millis"] for run in runs) / 1000
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return (
        f"{len(runs)} runs in {end:.0f} s on {len(os.sched_getaffinity(0))} cores,"
        f" {sum(run['at_millis'] / 1000 > seconds for run in runs)} at once in the end,"
        f" {(used.ru_utime + used.ru_stime) / len(runs):.0f} CPU-seconds each;"
        f" {faults * 3600 / end:.0f} faults an hour in all,"
        f" {steady * 3600 / (seconds - skip):.0f} after the start"
    )


if __name__ == "__main__":
    sys.exit(main())
