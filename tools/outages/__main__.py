"""Holds the outages in a run's report against those that an independent client saw.

Run it in a built checkout, with a plan for the reference store or a throwaway cluster. Other
options go to `ledgerwatch run`. It exits 1 if any outage is off by more than half a second.
"""

import argparse
import json
import subprocess
import sys
import threading
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import clients

TOLERANCE_SECONDS = 0.5
Span = tuple[float, float]


def keep_writing(client: clients.Client, run: subprocess.Popen[bytes], heard: list[float]) -> None:
    while run.poll() is None:
        try:
            for _ in client():
                heard.append(time.time())
        except OSError:
            time.sleep(2 * clients.PACE_SECONDS)


def report_of(out: Path) -> Any:
    file = out / "report.json"
    return json.loads(file.read_text()) if file.exists() else None


def watch(plan: str, out: Path, more: list[str]) -> list[float]:
    """Runs the plan, and returns when the client's writes were acknowledged."""
    heard: list[float] = []
    command = ["./ledgerwatch", "run", plan, "--out", str(out), *more]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as run:
        while not ((report := report_of(out)) and report["progress"]["leader"]):
            if run.poll() is not None:
                sys.exit("the run did not start")
            time.sleep(0.2)
        nodes = json.loads((out / "nodes.json").read_text())
        for client in clients.of_run(report["plan"]["store"]["kind"], nodes):
            threading.Thread(target=keep_writing, args=(client, run, heard), daemon=True).start()
    clients.stop()
    return sorted(heard)


def overlapping(spans: list[Span], other: Span) -> list[Span]:
    return [span for span in spans if span[0] < other[1] and other[0] < span[1]]


def longest(spans: list[Span]) -> float:
    return max((end - start for start, end in spans), default=0)


def compare(report: Any, heard: list[float]) -> bool:
    """Prints a line for each outage that either saw, and says whether all agree."""
    start = datetime.fromisoformat(report["load_started_at"]).timestamp()
    load_ends = report["recovery"]["stretches"][-1]["from_millis"] / 1000
    times = [at - start for at in heard if 0 <= at - start <= load_ends]
    if not times or any(fault["at_millis"] / 1000 < times[0] for fault in report["faults"]):
        sys.exit("the client had written nothing before the first fault")
    gaps = list(zip(times, [*times[1:], load_ends]))
    told = [
        (outage["at_millis"] / 1000, (outage["at_millis"] + outage["millis"]) / 1000)
        for outage in report["outages"]
        if outage["cause"] == "store" and outage["at_millis"] / 1000 >= times[0]
    ]
    seen = [gap for gap in gaps if longest([gap]) >= TOLERANCE_SECONDS]
    agree = True
    print(f"{report['verdict']}; {len(times)} writes\n     at  client  report")
    for span in sorted(seen + [one for one in told if not overlapping(seen, one)]):
        # A report lists no outage that is shorter than the tolerance.
        client, ours = longest(overlapping(gaps, span)), longest(overlapping(told, span))
        off = abs(client - max(ours, min(client, TOLERANCE_SECONDS))) > TOLERANCE_SECONDS
        faults = [f["kind"] for f in report["faults"] if abs(f["at_millis"] / 1000 - span[0]) < 1]
        print(f"{span[0]:7.1f} {client:7.2f} {ours:7.1f} {'OFF' if off else '   '}", *faults[-1:])
        agree &= not off
    return agree


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 tools/outages", description=__doc__)
    parser.add_argument("plan")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the run")
    options, more = parser.parse_known_args()
    if options.out.exists():
        parser.error(f"{options.out} exists")
    heard = watch(options.plan, options.out, more)
    sys.exit(0 if compare(report_of(options.out), heard) else 1)


main()
