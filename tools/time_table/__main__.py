"""Shows where the time of a run goes, on one machine or a fleet. See docs/performance.md."""

import argparse
import sys
from pathlib import Path

import record
import table


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 tools/time_table", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    recording = verbs.add_parser("record", help="run one host's launcher, and sample the machine")
    recording.add_argument("file", type=Path, help="where the samples go, as compressed JSON")
    recording.add_argument("folder", type=Path, help="the folder that the run is given with --out")
    recording.add_argument("command", nargs=argparse.REMAINDER, help="ledgerwatch run ...")
    printing = verbs.add_parser("print", help="print the tables of one run, in Markdown")
    printing.add_argument("files", type=Path, nargs="+", help="the samples of each of its hosts")
    options = parser.parse_args()
    if options.verb == "record":
        if not options.command:
            parser.error("record needs the command to run")
        return record.run(options.command, options.folder, options.file)
    print(table.markdown(options.files))
    return 0


sys.exit(main())
