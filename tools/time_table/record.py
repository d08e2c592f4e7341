"""Samples /proc once a second while a launcher runs. Every counter counts from the boot."""

import glob
import gzip
import json
import os
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

PERIOD_SECONDS = 1.0
TICKS = os.sysconf("SC_CLK_TCK")
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
KEPT_OF_THE_REPORT = ("verdict", "reasons", "transfers", "latency", "now", "reads", "pauses")
KEPT_LOG_BYTES = 6000


def speed() -> float:
    """Rounds of fixed work in a CPU-second, by which machines can be compared."""
    started = time.process_time()
    sum(number * number % 7 for number in range(1_000_000))
    return 1 / (time.process_time() - started)


def read(path: Path | str) -> str:
    """A process, a thread or a file may be gone by the time that it is read."""
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def read_json(path: Path) -> Any:
    try:
        return json.loads(read(path))
    except ValueError:
        return None


def machine() -> dict[str, Any]:
    """Seconds of each kind of CPU time and of the busiest disk, and the bytes of each link."""
    ticks = read("/proc/stat").split()[1:]
    sample = {name: int(count) / TICKS for name, count in zip(CPU_FIELDS, ticks)}
    links = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
    disks = [line.split() for line in read("/proc/diskstats").splitlines()]
    return sample | {
        "received": {fields[0]: int(fields[1]) for fields in links},
        "sent": {fields[0]: int(fields[9]) for fields in links},
        "disk": max((int(fields[12]) for fields in disks), default=0) / 1000,
    }


class Threads:
    """The CPU time of some processes by the names of their threads, with threads that ended."""

    def __init__(self) -> None:
        self.seen: dict[str, tuple[str, int, int]] = {}

    def look(self, pid: int, owner: str | None = None) -> None:
        # Unlike Path.glob, this finds nothing for a process that ends meanwhile.
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            if found := re.match(r"\d+ \((.*)\) (.*)", read(path)):
                fields = found[2].split()
                name = owner or re.sub(r"[-#\d ]+$", "", found[1])
                self.seen[path] = (name, int(fields[11]), int(fields[12]))

    def seconds(self) -> dict[str, float]:
        """Time in the kernel is listed apart, under that name."""
        ticks: Counter[str] = Counter()
        for name, user, system in self.seen.values():
            ticks[name] += user
            ticks["kernel"] += system
        return {name: count / TICKS for name, count in ticks.items() if count}


def progress(report: Any) -> dict[str, Any]:
    if not report:
        return {"phase": "start"}
    pace = report["now"]["pace"]
    return {
        "phase": report["progress"]["phase"],
        "leader": report["progress"]["leader"],
        "committed": report["transfers"]["committed"],
        "granted": pace["granted_per_second"],
        "backlog_millis": pace["backlog_millis"],
        "waits": report["now"]["waits"],
        "snapshot_millis": report["now"]["snapshot_millis"],
    }


def run(command: list[str], folder: Path, file: Path) -> int:
    host: dict[str, Any] = {"name": os.uname().nodename, "cores": os.cpu_count(), "speed": speed()}
    threads = Threads()
    samples = []
    nodes: dict[str, str] = {}
    with subprocess.Popen(command) as launcher:
        while True:
            ended = launcher.poll() is not None
            report = read_json(folder / "report.json")
            threads.look(launcher.pid, "launcher")
            for node in read_json(folder / "nodes.json") or []:
                if node["alive"] and node["pid"]:
                    nodes[node["name"]] = node["role"]
                    threads.look(node["pid"])
            samples.append(
                {"at": time.time(), "threads": threads.seconds(), "sampler": time.process_time()}
                | machine()
                | progress(report)
            )
            if ended:
                break
            try:
                launcher.wait(PERIOD_SECONDS)
            except subprocess.TimeoutExpired:
                pass
    host |= {
        "status": launcher.returncode,
        "nodes": nodes,
        "samples": samples,
        "report": report and {key: report[key] for key in KEPT_OF_THE_REPORT},
        "logs": {name: read(folder / "logs" / f"{name}.log")[-KEPT_LOG_BYTES:] for name in nodes},
    }
    file.write_bytes(gzip.compress(json.dumps(host).encode()))
    return launcher.returncode
