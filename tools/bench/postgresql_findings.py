"""Runs example plans that fail on PostgreSQL, and looks each named commit up with pg_waldump.

python3 tools/bench/postgresql_findings.py lost-update skip --bin /usr/lib/postgresql/15/bin
"""

import argparse
import json
import re
import subprocess
import tempfile
from datetime import datetime
from pathlib import Path

FIRST_TIMELINE = "2"


def instant(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def committed_at(programs: Path, run: Path, label: str) -> float | None:
    """The time in the commit record at an LSN, in the first primary's WAL or the subscriber's."""
    for folder, timeline in (
        ("member-1/abandoned-wal", FIRST_TIMELINE),
        ("member-1/data/pg_wal", FIRST_TIMELINE),
        ("subscriber/data/pg_wal", "1"),
    ):
        dump = [programs / "pg_waldump", "-p", run / "data" / folder, "-t", timeline]
        said = subprocess.run([*dump, "-n1", "-s", label], capture_output=True, text=True).stdout
        if record := re.search(rf"lsn: {label},.* COMMIT (\S+ \S+) UTC", said):
            return instant(record[1] + "Z")
    return None


def describe(programs: Path, run: Path) -> str:
    report = json.loads((run / "report.json").read_text())
    if not report["violations"]:
        return f"{report['verdict']}, {report['transfers']['verified']} verified"
    found = report["violations"][0]
    label = found["commit_label"]
    began = instant(report["load_started_at"])
    committed = label and committed_at(programs, run, label)
    if label and not committed:
        return f"pg_waldump has no commit at {label}"
    if any(fault["action"] == "kill" for fault in report["faults"]):
        # A loss can show only once there is a primary again.
        what, since = "new primary", began + report["story"]["leaders"][-1]["from_millis"] / 1000
    elif committed:
        what, since = "commit", committed
    else:
        what, since = "fault", began + report["faults"][0]["at_millis"] / 1000
    seconds = instant(found["named_at"] or found["reported_at"]) - since
    lost = f" lost {found['lost']['transfers']}" if found.get("lost") else ""
    copies = ",".join(found["copies"])
    entries = len(report["violations"])
    return f"{found['kind']} (of {entries}) {copies} {label}{lost}, {seconds:.1f} s after {what}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("plans", nargs="+", help="NAME for examples/postgresql-NAME.toml")
    parser.add_argument("--bin", type=Path, default=Path("/usr/lib/postgresql/15/bin"))
    options = parser.parse_args()
    for plan in options.plans:
        with tempfile.TemporaryDirectory() as folder:
            run = Path(folder) / "run"
            command = ["./ledgerwatch", "run", f"examples/postgresql-{plan}.toml", f"--out={run}"]
            command.append(f"--set=store.options.binary={options.bin / 'postgres'}")
            subprocess.run(command, stdout=subprocess.DEVNULL)
            print(f"{plan}: {describe(options.bin, run)}", flush=True)


if __name__ == "__main__":
    main()
