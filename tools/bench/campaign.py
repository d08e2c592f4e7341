"""Measures how many faults an hour a campaign confirms on a throwaway PostgreSQL.

It runs the checkout in the working folder, which may be of an earlier release.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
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
    with (folder / "errors").open("w") as errors:
        lines = subprocess.run(
            [*command, f"--time={options.seconds}s", *more],
            stdout=subprocess.PIPE,
            stderr=errors,
            check=False,
        ).stdout.splitlines()
    runs = [json.loads(line) for line in lines]
    others = [run for run in runs if run["verdict"] != "pass"]
    for run in others:
        print(run["name"], run["verdict"], run["text"])
    print(figures(runs, began, options.skip, options.seconds))
    if not others:
        shutil.rmtree(folder)
    return 0


def figures(runs: list[dict], began: float, skip: int, seconds: int) -> str:
    """Only a run that passed has confirmed its faults. They are spread over its load and close."""
    faults = steady = 0.0
    for run in (run for run in runs if run["verdict"] == "pass"):
        load = datetime.fromisoformat(run["figures"]["started_at"].replace("Z", "+00:00"))
        start, stop = load.timestamp() - began, run["at_millis"] / 1000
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
