"""Turns the samples of all hosts of one run into tables. The hosts' clocks must agree."""

import gzip
import json
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median
from typing import Any, Iterable

PHASES = ("start", "opening", "load", "closing", "ended")
BUSY_SHARE = 0.5
COMPILERS = ("C1 CompilerThre", "C2 CompilerThre")
COLLECTORS = ("VM Thread", "GC Thread")
USES = ("computing", "compiling", "collecting", "kernel", "launcher", "outside", "stolen", "idle")


class Host:
    def __init__(self, file: Path) -> None:
        saved = json.loads(gzip.decompress(file.read_bytes()))
        self.saved = saved
        self.samples: list[dict[str, Any]] = saved["samples"]
        self.times = [sample["at"] for sample in self.samples]
        self.name = "+".join(saved["nodes"]) or saved["name"]
        self.role = "+".join(sorted(set(saved["nodes"].values()))) or "none"

    def left(self, phase: str) -> float:
        """When its report first showed a later phase, or its launcher ended."""
        later = PHASES[PHASES.index(phase) + 1 :]
        return next((one["at"] for one in self.samples if one["phase"] in later), self.times[-1])

    def at(self, time: float) -> dict[str, Any]:
        return self.samples[min(bisect_left(self.times, time), len(self.times) - 1)]

    def use(self, start: float, end: float) -> dict[str, float]:
        """Shares of its cores and of the time of its disk, and megabytes a second."""
        first, last = self.at(start), self.at(end)
        seconds = max(last["at"] - first["at"], 1e-3)
        cores = seconds * self.saved["cores"]

        def rise(*keys: str) -> float:
            return sum(last[key] - first[key] for key in keys)

        def busiest_link(key: str) -> float:
            return max(count - first[key].get(name, 0) for name, count in last[key].items())

        threads = Counter(last["threads"])
        threads.subtract(first["threads"])
        apart = {
            "compiling": sum(threads[name] for name in COMPILERS),
            "collecting": sum(threads[name] for name in COLLECTORS),
            "kernel": threads["kernel"],
            "launcher": threads["launcher"],
        }
        own = sum(threads.values())
        busy = rise("user", "nice", "system", "irq", "softirq")
        spent = apart | {
            "computing": own - sum(apart.values()),
            "outside": max(0, busy - own),
            "stolen": rise("steal"),
            "idle": rise("idle", "iowait"),
            "sampler": rise("sampler"),
        }
        return {name: value / cores for name, value in spent.items()} | {
            "busy": 1 - spent["idle"] / cores,
            "disk": rise("disk") / seconds,
            "sent": busiest_link("sent") / seconds / 1e6,
            "received": busiest_link("received") / seconds / 1e6,
            "own seconds": own,
        }

    def last_busy(self, start: float, end: float) -> float:
        """The end of its last busy second in a phase; the phase's start if it had none."""
        pairs = zip(self.times, self.times[1:])
        busy = [b for a, b in pairs if start <= a < end and self.use(a, b)["busy"] > BUSY_SHARE]
        return min(max(busy, default=start), end)


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def rows(header: Iterable[str], body: Iterable[Iterable[Any]]) -> str:
    names = list(header)
    lines = [names, ["---"] * len(names), *body]
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in lines)


def percent(share: float) -> str:
    return f"{share:.0%}"


def spread(times: list[float], zero: float) -> str:
    return ", ".join(f"{quantile(times, share) - zero:.1f}" for share in (0.5, 0.9, 1))


def use_rows(groups: dict[str, list[dict[str, float]]]) -> str:
    def line(name: str, uses: list[dict[str, float]]) -> list[Any]:
        shares = [percent(mean(use[key] for use in uses)) for key in (*USES, "disk")]
        links = [f"{mean(use[key] for use in uses):.1f}" for key in ("sent", "received")]
        return [name, len(uses), *shares, *links, percent(max(use["busy"] for use in uses))]

    header = ("", "hosts", *USES, "disk busy", "MB/s out", "MB/s in", "busiest")
    return rows(header, (line(name, uses) for name, uses in groups.items()))


def phases(hosts: list[Host], bounds: dict[str, tuple[float, float]], zero: float) -> str:
    """For each phase, when hosts left it, when they last were busy in it, and who was last."""
    usual = median(host.saved["speed"] for host in hosts)
    body = []
    for phase, (start, end) in bounds.items():
        left = [host.left(phase) for host in hosts]
        worked = {host: host.last_busy(start, max(end, host.left(phase))) for host in hosts}
        last = sorted(hosts, key=lambda host: (worked[host], host.use(start, end)["busy"]))[-3:]
        why = "; ".join(
            f"{host.name}: {percent(host.use(start, end)['busy'])} busy,"
            f" speed {host.saved['speed'] / usual:.2f}"
            for host in reversed(last)
        )
        body.append([phase, spread(left, zero), spread(list(worked.values()), zero), why])
    return rows(("phase", "left it: half, 90%, last", "last busy: half, 90%, last", "last"), body)


def waits(hosts: list[Host]) -> str:
    """The line that each worker node logs when the load stops."""
    figures = defaultdict(list)
    for log in (log for host in hosts for log in host.saved["logs"].values()):
        for line in re.findall("Milliseconds of a mean round.*", log):
            for name, value in re.findall(r"(\w+)=([\d.]+)", line):
                figures[name].append(float(value))
    lines = ([name, f"{median(all):,.0f}", f"{max(all):,.0f}"] for name, all in figures.items())
    return rows(("worker nodes, ms", "median", "most"), lines)


def latency(host: Host) -> str:
    """A host of a fleet has no latency of the whole run, so this is by the second."""
    waits = [one["waits"] for one in host.samples if one["phase"] == "load"]
    typical, slow = (median(one[key] for one in waits) for key in ("median_micros", "p99_micros"))
    return (
        "In the median second, a transfer of the slowest worker node took"
        f" {typical / 1000:,.0f} ms, and the slowest 1% took over {slow / 1000:,.0f} ms."
    )


def markdown(files: list[Path]) -> str:
    hosts = [Host(file) for file in files]
    zero = min(host.times[0] for host in hosts)
    ends = [quantile((host.left(phase) for host in hosts), 0.9) for phase in PHASES]
    bounds = dict(zip(PHASES, zip([zero, *ends], ends)))
    start, end = bounds["load"]
    leader = hosts[0].at((start + end) / 2).get("leader")
    by_role = defaultdict(list)
    for host in sorted(hosts, key=lambda host: host.role):
        role = "lead auditor" if leader in host.saved["nodes"] else host.role
        by_role[role].append(host.use(start, end))
    reports = [host.saved["report"] for host in hosts if host.saved["report"]]
    report = max(reports, key=lambda one: one["transfers"]["committed"])
    speeds = [host.saved["speed"] for host in hosts]
    own = sum(use["own seconds"] for uses in by_role.values() for use in uses)
    sampling = mean(use["sampler"] for uses in by_role.values() for use in uses)
    return "\n\n".join(
        [
            f"{len(hosts)} hosts, whose speeds range from {min(speeds) / median(speeds):.2f} to"
            f" {max(speeds) / median(speeds):.2f} of the median. Exit statuses:"
            f" {dict(Counter(host.saved['status'] for host in hosts))}. Under load the run took"
            f" {own:,.0f} CPU-seconds, and sampling {sampling:.1%} of each host.",
            "\n".join(f"    {key}: {json.dumps(value)}" for key, value in report.items()),
            "Seconds from the first host's start:",
            phases(hosts, bounds, zero),
            "Until 90% of the hosts had left each phase:",
            use_rows({name: [host.use(*span) for host in hosts] for name, span in bounds.items()}),
            "Under load:",
            use_rows(by_role),
            waits(hosts),
            latency(hosts[0]),
        ]
    )
