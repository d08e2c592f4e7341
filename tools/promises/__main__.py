"""Holds real runs of Ledgerwatch against its promises. See docs/promise-check.md."""

import argparse
import gc
import os
import subprocess
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from checks import CHECKS
from campaign import drive_campaign
from driver import build_recorder, drive
from run import Run
from scenarios import ALL, JOURNAL, MANAGED, OPERATIONS, QUICK, SHORT, WARM, Scenario, crash, drawn

ROOT = Path(__file__).resolve().parents[2]
CORES_FOR_A_RUN = 5
SHOWN = 3


class Result(NamedTuple):
    name: str
    broken: dict[str, list[str]]  # by column
    cells: list[str]
    summary: str


def _summary(run: Run) -> str:
    transfers, seen = run.record.transfers, run.observed
    doubtful = sum(sent.status == "UNKNOWN" for sent in transfers)
    text = f"{run.report['verdict']}; {len(transfers):,} sent, {doubtful:,} unanswered"
    if run.scenario.needs_chains:
        text += f", {sum(sent.chained for sent in transfers):,} chained"
    if run.strikes and seen.named_at:
        text += f"; named in {max(seen.named_at.values()) - run.strikes[0].visible_at:.1f} s"
    if seen.went_back_at:
        text += f"; lost {run.loss.commits:,} commits, {len(run.lost):,} transfers"
        text += f", {len(run.loss.pings)} pings" if run.loss.pings else ""
    if run.scenario.in_own_log and run.report["violations"]:
        text += f"; at {run.report['violations'][0]['commit_label'] or 'bounds only'}"
    if run.scenario.times_outages:
        text += f"; {len(run.report['outages'])} outages"
    if run.scenario.seed:
        text += f"; {len(seen.warm_nodes)} warm nodes"
    if run.scenario.overloaded:
        text += f"; {run.report['transfers']['per_second']:,}/s, lag up to {seen.longest_lag:.0f} s"
    if run.told_off_the_log:
        text += f"; {len(run.told_off_the_log):,} told with the log dead"
    if run.report["verdict"] == "inconclusive":
        text += "; " + ", ".join(reason["code"] for reason in run.report["reasons"])
    return f"{text}; {seen.seconds:.0f} s, load average {seen.load_average:.0f}"


def _unchecked(scenario: Scenario) -> Result:
    trace = {"tried": [traceback.format_exc()]}
    return Result(scenario.name, trace, ["?"] * len(CHECKS), "it could not be checked")


def _try(options: argparse.Namespace, scenario: Scenario) -> list[Result]:
    # Millions of small objects and no cycles: the collector would only cost time.
    gc.disable()
    make = drive_campaign if scenario.seeds else drive
    try:
        if not options.again:
            make(
                scenario, options.out / scenario.name, options.command, options.out / "recorder.jar"
            )
    except Exception:
        return [_unchecked(scenario)]
    return [_judge(one, options.out / one.name) for one in scenario.seeds or [scenario]]


def _judge(scenario: Scenario, folder: Path) -> Result:
    try:
        run = Run(scenario, folder)
        broken = {column: list(check(run)) for column, _, check in CHECKS}
    except Exception:
        return _unchecked(scenario)
    idle = [] if run.report["violations"] else ["3", "4"]
    idle += [] if run.loss.commits else ["lost"]
    idle += [] if run.passed else ["reads"]
    idle += [] if scenario.overloaded else ["pace"]
    idle += [] if run.record.totals and (run.passed or run.wrong_totals) else ["sum"]
    idle += [] if scenario.in_own_log else ["log"]
    idle += [] if scenario.times_outages and run.passed else ["outage"]
    idle += [] if scenario.has_operations else ["ops"]
    idle += [] if scenario.seed else ["seed"]
    cells = ["NO" if broken[column] else "-" if column in idle else "ok" for column in broken]
    return Result(scenario.name, broken, cells, _summary(run))


def _row(name: str, cells: list[str], summary: str) -> None:
    columns = (cell.ljust(max(2, len(check[0]))) for cell, check in zip(cells, CHECKS))
    print(f"{name:46}{' '.join(columns)} {summary}".rstrip(), flush=True)


def _part(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 1 <= index <= count:
        raise argparse.ArgumentTypeError("it must be I/N, with I from 1 to N")
    return index, count


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 tools/promises", description=__doc__)
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--short", action="store_true", help="only those of the test suite")
    which.add_argument("--quick", action="store_true", help="a few that cover every promise")
    which.add_argument(
        "--managed", action="store_true", help="elections, shards, topics and own ledgers"
    )
    which.add_argument("--operations", action="store_true", help="legs, currencies, holds, limits")
    which.add_argument("--journal", action="store_true", help="SQL stores with a journal")
    which.add_argument("--warm", action="store_true", help="campaigns, whose seeds share processes")
    names = [scenario.name for scenario in ALL]
    which.add_argument("--only", nargs="+", choices=names, metavar="NAME", help=", ".join(names))
    which.add_argument(
        "--drawn", nargs="+", type=int, metavar="SEED", help="random faults from outside instead"
    )
    which.add_argument(
        "--crashes", nargs="+", type=int, metavar="SEED", help="correlated crashes instead"
    )
    parser.add_argument(
        "--out",
        type=lambda text: Path(text).resolve(),
        default=ROOT / "runs" / time.strftime("promises-%Y%m%d-%H%M%S"),
        help="a new folder for the runs",
    )
    parser.add_argument(
        "--part", type=_part, default=(1, 1), metavar="I/N", help="every Nth, from the Ith"
    )
    parser.add_argument("--again", action="store_true", help="judge the runs in --out once more")
    jobs = max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_RUN)
    parser.add_argument("--jobs", type=int, default=jobs, help="runs at once")
    parser.add_argument("--api", type=Path, help="the api module's jar or classes")
    parser.add_argument("command", nargs="*", help="after --, what stands for ./ledgerwatch")
    options = parser.parse_args()
    if options.jobs < 1:
        parser.error("--jobs must be at least 1")
    if options.out.exists() != options.again:
        parser.error(f"{options.out} {'does not exist' if options.again else 'exists already'}")
    options.command = options.command or [str(ROOT / "ledgerwatch")]
    return options


def _chosen(options: argparse.Namespace) -> list[Scenario]:
    if options.drawn:
        return [drawn(seed) for seed in dict.fromkeys(options.drawn)]
    if options.crashes:
        return [crash(seed) for seed in dict.fromkeys(options.crashes)]
    if options.only:
        by_name = {scenario.name: scenario for scenario in ALL}
        return [by_name[name] for name in dict.fromkeys(options.only)]
    sets = {"short": SHORT, "quick": QUICK, "managed": MANAGED}
    sets |= {"operations": OPERATIONS, "journal": JOURNAL, "warm": WARM}
    return next((scenarios for name, scenarios in sets.items() if getattr(options, name)), ALL)


def main() -> int:
    options = _options()
    index, count = options.part
    chosen = _chosen(options)[index - 1 :: count]
    if not options.again:
        # The first command builds what is stale.
        subprocess.run([*options.command, "bugs"], check=True, stdout=subprocess.DEVNULL)
        options.out.mkdir(parents=True)
        api = options.api or next(ROOT.glob("cli/target/lib/ledgerwatch-api-*.jar"))
        build_recorder(api, options.out / "recorder.jar")
    _row("scenario", [column for column, _, _ in CHECKS], "")
    results = []
    for alone, jobs in (False, options.jobs), (True, 1):
        with ProcessPoolExecutor(jobs) as pool:
            rows = pool.map(partial(_try, options), [s for s in chosen if s.alone == alone])
            for result in chain.from_iterable(rows):
                _row(result.name, result.cells, result.summary)
                results.append(result)
    print()
    for at, (column, promise, _) in enumerate(CHECKS):
        cells = [result.cells[at] for result in results if result.cells[at] != "-"]
        print(f"{column:8}{promise:60} held in {cells.count('ok')} of {len(cells)}")
        for result in results:
            problems = result.broken.get(column, [])
            for problem in problems[:SHOWN]:
                print(f"        {result.name}: {problem}")
            if len(problems) > SHOWN:
                print(f"        {result.name}: and {len(problems) - SHOWN:,} more")
    print(f"\nThe runs are in {options.out}")
    for result in results:
        for column, problems in result.broken.items():
            if problems:
                print(f"{result.name} breaks {column}: {problems[0].strip().splitlines()[-1]}")
    failed = [result.name for result in results if any(result.broken.values())]
    held = f"part {index}/{count}: {len(results) - len(failed)} of {len(results)} held"
    print(f"{held}; not: {' '.join(failed)}" if failed else held)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
