"""Sets what a run verifies on a real store beside what a bare client commits on it.

Run it in the checkout, with any plan for a throwaway cluster. See docs/performance.md.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from statistics import median

import figures
from cases import Case
from run import Run

# Clients, and the transfers for which each reads at once. The best of these sets the bar.
SHAPES = ("64x1", "8x32")


def bare(plan: str, shape: str, cores: str, settings: list[str]) -> int:
    with tempfile.TemporaryDirectory(prefix="ledgerwatch-bare-") as parent:
        Path(parent).chmod(0o755)  # PostgreSQL does not run as root.
        java = ["java", "-XX:+UseParallelGC", "-cp", "cli/target/lib/*", "tools/bench/Bare.java"]
        command = ["taskset", "-c", cores, *java, plan, f"{parent}/run", *shape.split("x")]
        printed = subprocess.check_output([*command, *settings], text=True)
    result = json.loads(printed.splitlines()[-1])
    client, store = result["client_cpu_millis"], result["store_cpu_millis"]
    print(
        f"bare {shape}: {result['per_second']} committed/s,"
        f" {result['applied_per_second']}/s until every member had them,"
        f" CPU {client // 1000}+{store // 1000} s, {client / (client + store):.0%} in the client",
        flush=True,
    )
    # A source can outrun its replicas, and a run verifies only what they have applied.
    return int(result["applied_per_second"])


def checked(plan: str, cores: str, settings: list[str]) -> int:
    with tempfile.TemporaryDirectory(prefix="ledgerwatch-bare-") as parent:
        Path(parent).chmod(0o755)
        run = Run(Case("checked", "steady", [], plan), cores, Path(parent, "run"), settings)
        report = figures.expect(run, "pass")
    transfers, used = report["transfers"], report["resources"]
    harness, store = used["harness_cpu_millis"], used["store_cpu_millis"]
    print(
        f"checked: {transfers['verified_per_second']} verified/s,"
        f" {transfers['per_second']} committed/s, {transfers['verified']} of"
        f" {transfers['recorded']}, CPU {harness // 1000}+{store // 1000} s,"
        f" {harness / (harness + store):.0%} in the harness",
        flush=True,
    )
    return int(transfers["verified_per_second"])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 tools/bench/bare.py", description=__doc__)
    parser.add_argument("plan")
    parser.add_argument("--cores", default="0-1023", metavar="LIST", help="as for taskset")
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--shape", action="append", help=f"default: {' and '.join(SHAPES)}")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    settings = [f"duration={options.seconds}s", "load.rate=max", *options.set]
    subprocess.run(["./ledgerwatch", "--version"], check=True)
    rates: dict[str, list[int]] = {shape: [] for shape in options.shape or SHAPES}
    verified = []
    for _ in range(options.repeats):
        for shape, measured in rates.items():
            measured.append(bare(options.plan, shape, options.cores, settings))
        verified.append(checked(options.plan, options.cores, settings))
    best = max(median(measured) for measured in rates.values())
    print(f"verified {median(verified):.0f} of {best:.0f} a second: {median(verified) / best:.0%}")


main()
