"""Runs many short seeds of a campaign one at a time, and shows whether its processes grow.

After every few seeds it notes the live heap, threads and open files of each process that is kept
warm. It needs the JDK's jcmd, and runs the checkout in the working folder.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import NamedTuple

PLAN = """
duration = "{seconds}s"
bank = {{ accounts = 2_000, total = 200_000 }}
load = {{ workers = 16, rate = 200 }}
store = {{ kind = "{kind}" }}
ingredients = {{ draw = [] }}
"""
WARM = "-Dledgerwatch.warm="
# If jcmd had to open its socket later, a process would take that for a leak and retire.
# And only a collection that closes all gaps leaves nothing but live objects to count.
JVM_OPTIONS = "-XX:+StartAttachListener -XX:MarkSweepAlwaysCompactCount=1"


class Sample(NamedTuple):
    seeds: int
    heap_mb: float
    resident_mb: float
    threads: int
    files: int

    def __str__(self) -> str:
        return (
            f"after seed {self.seeds}: heap {self.heap_mb:.1f} MB, resident"
            f" {self.resident_mb:.0f} MB, {self.threads} threads, {self.files} files"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", help="of the store")
    parser.add_argument("out", type=Path, help="a new folder, which also gets each heap's classes")
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=5, help="the duration of each")
    parser.add_argument("--every", type=int, default=5, help="seeds from one sample to the next")
    options = parser.parse_args()
    out: Path = options.out
    out.mkdir(parents=True)
    (out / "plan.toml").write_text(PLAN.format(kind=options.kind, seconds=options.seconds))
    words = f"{out}/plan.toml", f"--seeds=1..{options.seeds}", "--jobs=1", f"--out={out}/night"
    verdicts: Counter[str] = Counter()
    samples: dict[tuple[str, int], list[Sample]] = {}
    with (
        (out / "errors").open("w") as errors,
        subprocess.Popen(
            ["./ledgerwatch", "campaign", *words],
            env=os.environ | {"JAVA_TOOL_OPTIONS": JVM_OPTIONS},
            stdout=subprocess.PIPE,
            stderr=errors,
        ) as campaign,
    ):
        for done, run in enumerate(map(json.loads, campaign.stdout or ()), 1):
            verdicts[run["verdict"]] += 1
            if run["verdict"] != "pass":
                print(run["name"], run["verdict"], run["text"][:300], flush=True)
            if (done + 1) % options.every == 0:
                for name, pid in warm_processes(campaign.pid):
                    if one := sample(pid, done, out / f"{name}-{pid}-{done}.txt"):
                        samples.setdefault((name, pid), []).append(one)
                        print(f"{name} {pid} {one}", file=errors, flush=True)
    for (name, _), series in sorted(samples.items()):
        print(f"{name:10} {series[0]}; {series[-1]}")
    print(dict(verdicts))
    return 0


def warm_processes(pid: int) -> list[tuple[str, int]]:
    """The campaign itself, and those below it that serve one run after another."""
    table = subprocess.check_output(["ps", "-eww", "-o", "pid=,ppid=,args="], text=True)
    rows = [line.split() for line in table.splitlines()]
    found = [("campaign", pid)]
    for _, parent in found:
        for child, _, *words in (row for row in rows if int(row[1]) == parent):
            found += [(word[len(WARM) :], int(child)) for word in words if word.startswith(WARM)]
    return found


def sample(pid: int, seeds: int, classes: Path) -> Sample | None:
    """None if a fault has just killed or paused the process."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        threads, files = (len(os.listdir(f"/proc/{pid}/{each}")) for each in ("task", "fd"))
        command = ["jcmd", "-J-XX:TieredStopAtLevel=1", str(pid), "GC.class_histogram"]
        text = subprocess.run(command, capture_output=True, check=True, timeout=10).stdout
    except (OSError, subprocess.SubprocessError):
        return None
    classes.write_bytes(text)
    resident = int(status.split("VmRSS:")[1].split()[0]) / 1024
    return Sample(seeds, int(text.split()[-1]) / 2**20, resident, threads, files)


if __name__ == "__main__":
    sys.exit(main())
