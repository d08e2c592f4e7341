"""Measures the checkout in the working folder, a line for each case. See docs/performance.md.

`real-bugs` measures instead which published bugs a campaign finds. See docs/found.md.
"""

import argparse
import os
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from queue import Queue

import figures
import real_bugs
from cases import ALL, Case
from run import Run


def measure(case: Case, lanes: Queue[str], out: Path, settings: list[str]) -> bool:
    """Prints the case's figures. The folder of a run that came out wrong is kept."""
    cores = lanes.get()
    try:
        run = Run(case, cores, out / case.name.replace("/", "_"), settings)
        line, right = figures.BY_NAME[case.figures](run), True
        shutil.rmtree(run.folder)
    except figures.Wrong as wrong:
        line, right = f"WRONG {wrong}", False
    finally:
        lanes.put(cores)
    print(f"{case.name} {line}\n", end="", flush=True)
    return right


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 tools/bench", description=__doc__)
    parser.add_argument("patterns", nargs="*", help="such as 'third/kill/*'; none lists the cases")
    parser.add_argument(
        "--cores",
        action="append",
        metavar="LIST",
        help="as for taskset; give several for runs side by side; default: one at a time on all",
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--out", type=Path, help="default: a new temporary folder")
    options = parser.parse_args()
    if not options.patterns:
        print("\n".join(case.name for case in ALL))
        return 0
    chosen: dict[str, Case] = {}
    for pattern in options.patterns:
        matches = {case.name: case for case in ALL if fnmatch(case.name, pattern)}
        if not matches:
            parser.error(f"no case matches {pattern}")
        chosen |= matches
    out = options.out or Path(tempfile.mkdtemp(prefix="ledgerwatch-bench-"))
    out.mkdir(parents=True, exist_ok=True)
    lanes: Queue[str] = Queue()
    for cores in options.cores or [",".join(map(str, os.sched_getaffinity(0)))]:
        lanes.put(cores)
    with ThreadPoolExecutor(lanes.qsize()) as pool:
        runs = [pool.submit(measure, case, lanes, out, options.set) for case in chosen.values()]
    if all([run.result() for run in runs]):
        return 0
    print(f"the wrong runs are in {out}", file=sys.stderr)
    return 1


sys.exit(real_bugs.main(sys.argv[2:]) if sys.argv[1:2] == ["real-bugs"] else main())
