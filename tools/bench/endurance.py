"""Runs the full load under the faults of examples/night.toml, five times as often.

It weighs each node's live heap and folder as the run goes. See docs/performance.md.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

from cases import Case
from figures import Wrong, expect
from run import Run

FAULTS = Path("examples/night.toml")
TIMES_AS_OFTEN = 5
PARTS = 6
MB = 1e6
CLASSES_KEPT = 25

# A JVM that is asked before it has set up its signals ends.
LEAST_AGE_SECONDS = 10


class Sample(NamedTuple):
    load_seconds: float
    node: str
    heap: int | None  # none if the node was down, stopped or starting
    disk: int
    classes: list[str]  # those that take most of the heap


def settings(minutes: int) -> list[str]:
    night = tomllib.loads(FAULTS.read_text())
    entries = []
    for fault in night["faults"]:
        for key in "at", "every":
            fault[key] = f"{int(fault[key].removesuffix('m')) * 60 // TIMES_AS_OFTEN}s"
        entries.append("{" + ", ".join(f'{key}="{value}"' for key, value in fault.items()) + "}")
    pause = night["pass"]["max_pause"]
    return [f"duration={minutes}m", f"pass.max_pause={pause}", f"faults=[{', '.join(entries)}]"]


def can_be_asked(pid: int) -> bool:
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    started = int(fields[19]) / os.sysconf("SC_CLK_TCK")
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - started
    return fields[0] not in "TZ" and age > LEAST_AGE_SECONDS


def live_heap(run: Run, pid: int) -> tuple[int | None, list[str]]:
    """A class histogram collects the whole heap first."""
    if not can_be_asked(pid):
        return None, []
    command = ["taskset", "-c", run.cores, "jcmd", "-J-XX:TieredStopAtLevel=1", str(pid)]
    try:
        said = subprocess.run(
            [*command, "GC.class_histogram"], capture_output=True, text=True, timeout=5
        ).stdout
    except subprocess.TimeoutExpired:
        return None, []
    total = re.search(r"^Total +\d+ +(\d+)", said, re.MULTILINE)
    classes = re.findall(r"^ +\d+: +\d+ +(\d+ +\S+)", said, re.MULTILINE)
    return (int(total[1]) if total else None), classes[:CLASSES_KEPT]


def folder_bytes(folder: Path) -> int:
    said = subprocess.run(["du", "-sB1", folder], capture_output=True, text=True).stdout
    return int(said.split()[0]) if said else 0


def weigh(run: Run, name: str) -> Sample:
    if name == "launcher":
        pid, folder = run.process.pid, run.folder / "state"
    else:
        node = next(one for one in nodes(run) if one["name"] == name)
        pid, folder = node["pid"], Path(node["data_dir"])
    heap, classes = live_heap(run, pid)
    return Sample(run.load_millis() / 1000, name, heap, folder_bytes(folder), classes)


def nodes(run: Run) -> list[dict[str, Any]]:
    listed: list[dict[str, Any]] = json.loads((run.folder / "nodes.json").read_text())
    return listed


def follow(run: Run, period: float, file: Path) -> list[Sample]:
    """Weighs one node at a time, so that no two stand still together."""
    samples = []
    run.follow(1)
    names = ["launcher", *(node["name"] for node in nodes(run))]
    while run.process.poll() is None and run.report["progress"]["phase"] == "load":
        due = time.monotonic() + period / len(names)
        samples.append(weigh(run, names[len(samples) % len(names)]))
        with file.open("a") as lines:
            print(json.dumps(samples[-1]._asdict()), file=lines)
        time.sleep(max(0, due - time.monotonic()))
        run.read_report()
    return samples


def table(samples: list[Sample], seconds: int) -> str:
    """Each node's median in each part of the load. Faults make single samples swing widely."""
    parts: dict[tuple[str, str], list[list[int]]] = defaultdict(lambda: [[] for _ in range(PARTS)])
    for one in samples:
        part = min(PARTS - 1, int(one.load_seconds * PARTS / seconds))
        for what, size in ("heap", one.heap), ("disk", one.disk):
            parts[what, one.node][part] += [] if size is None else [size]
    return "\n".join(
        f"{what} MB {node:12}" + "".join(f"{median(p) / MB:8.1f}" if p else "       -" for p in its)
        for (what, node), its in sorted(parts.items())
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    everything = ",".join(map(str, os.sched_getaffinity(0)))
    parser.add_argument("--cores", default=everything, metavar="LIST", help="as for taskset")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--period", type=int, default=67, help="seconds to weigh each node once")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--out", type=Path, help="default: a new temporary folder")
    options = parser.parse_args()
    out = options.out or Path(tempfile.mkdtemp(prefix="ledgerwatch-endurance-"))
    out.mkdir(parents=True, exist_ok=True)
    case = Case("endurance", "", settings(options.minutes))
    run = Run(case, options.cores, out / "run", options.set)
    print(table(follow(run, options.period, out / "samples.jsonl"), options.minutes * 60))
    print(f"the report, the logs and the samples are in {out}", file=sys.stderr)
    try:
        report = expect(run, "pass")
    except Wrong as wrong:
        print(f"WRONG {wrong}")
        return 1
    print(
        f"{report['transfers']['verified_per_second']} verified/s, {len(report['faults'])} faults"
    )
    return 0


sys.exit(main())
