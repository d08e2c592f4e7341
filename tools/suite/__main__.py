"""Builds once, and runs the Java formatter, the linters and every test side by side.

A job that fails keeps its output and its runs' folders, and the others still finish.
"""

import argparse
import re
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

from . import batches, changed, durations, execution, jobs, schedule
from .execution import Result

SHOWN_CHARACTERS = 12_000
BEGAN = time.monotonic()


def clock() -> str:
    return f"{time.monotonic() - BEGAN:4.0f} s"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/test", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="only jobs whose names match it")
    which = parser.add_mutually_exclusive_group()
    which.add_argument(
        "--all", action="store_true", help="also the scripts' linters, the mutants and the archive"
    )
    which.add_argument(
        "--changed",
        nargs="?",
        const="HEAD",
        metavar="REVISION",
        help="only the quicker tests that the changes since it can affect; HEAD by default",
    )
    parser.add_argument(
        "--lanes", type=int, default=schedule.LANES, help="jobs with a clock at once"
    )
    parser.add_argument("--record", action="store_true", help="write down how long each job took")
    options = parser.parse_args()
    if options.lanes < 1:
        parser.error("--lanes must be at least 1")
    if options.record and (options.pattern or not options.all):
        parser.error("--record needs --all, and no pattern")
    return options


def chosen_jobs(options: argparse.Namespace) -> list[jobs.Job]:
    chosen = jobs.test_jobs()
    if options.changed:
        chosen, left = changed.choose(chosen, changed.files_since(options.changed), options.lanes)
        print(f"{left} slower jobs that the change can affect are left to the whole suite.")
    else:
        chosen += [jobs.CHECK_JAVA, *(jobs.OTHER_CHECKS if options.all else [])]
    return [job for job in chosen if re.search(options.pattern, job.name)]


def show_failure(result: Result) -> None:
    output = (result.folder / "output.txt").read_text(errors="replace")
    first = output.find("FAILED [")
    print(f"\n== {result.job.name} failed. Its output and runs are in {result.folder}")
    print(output[first:][:SHOWN_CHARACTERS] if first >= 0 else output[-SHOWN_CHARACTERS:])


def summarise(results: list[Result]) -> None:
    failed = [result for result in results if result.failures]
    for result in failed:
        show_failure(result)
    skipped = defaultdict(set)
    for result in results:
        for outcome in result.outcomes:
            if outcome.status == "aborted":
                skipped[outcome.reason].add(re.findall(r"\[class:[\w.]+\.(\w+)", outcome.test)[0])
    for reason, classes in sorted(skipped.items()):
        print(f"skipped: {reason} ({', '.join(sorted(classes))})")
    for result in failed:
        for failure in result.failures:
            print(f"failed: {failure.test}: {failure.reason[:200]} ({result.folder})")
    counts = Counter(outcome.status for result in results for outcome in result.outcomes)
    print(f"{counts['successful']} passed, {counts['failed']} failed, {counts['aborted']} skipped")


def main() -> int:
    options = arguments()
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not jobs.build():
        return 1
    chosen = chosen_jobs(options)
    if not chosen:
        print("No test was chosen.")
        return 0 if options.changed and not options.pattern else 2
    if not options.record:
        chosen = batches.batched(chosen)
    parent = Path(tempfile.mkdtemp(prefix="lw"))
    parent.chmod(0o755)
    print(f"{clock()}  built; {len(chosen)} jobs on {options.lanes} lanes, in {parent}")
    results = []
    try:
        for result in schedule.run(chosen, parent, options.lanes, durations.seconds):
            results.append(result)
            mark = "FAILED" if result.failures else "ok"
            print(f"{clock()}  {mark:6} {result.seconds:4.0f} s  {result.job.name}")
    finally:
        for process in list(execution.running):
            execution.end(process, signal.SIGTERM)
    if options.record:
        durations.record({result.job.name: result.seconds for result in results})
    summarise(results)
    if any(result.failures for result in results):
        return 1
    if not any(parent.iterdir()):
        parent.rmdir()
    return 0


try:
    sys.exit(main())
except KeyboardInterrupt:
    sys.exit("interrupted")
