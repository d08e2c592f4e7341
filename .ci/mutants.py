#!/usr/bin/env python3
"""Mutates the checks, the judge, the closing and the verdict, and fails if a mutant survives.

By default it removes each guard and each call. With --all it also tries PIT's stronger mutators.
Only a test that fails kills a mutant: one that hangs or runs out of memory has survived.
A module's src/test/harmless-mutants.txt lists the survivors that cannot make a verdict wrong.
"""

import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
MODULES = ("audit", "harness")
HARMLESS = "src/test/harmless-mutants.txt"
REPORT = "target/pit-reports/mutations.xml"
QUICK = "REMOVE_CONDITIONALS,VOID_METHOD_CALLS"


def place(mutant: ElementTree.Element) -> str:
    """The class and the text of the line, which stay when other lines move."""
    name = mutant.findtext("mutatedClass", "").split("$")[0]
    source = next(ROOT.glob(f"*/src/main/java/{name.replace('.', '/')}.java"))
    line = source.read_text().splitlines()[int(mutant.findtext("lineNumber", "")) - 1]
    return f"{source.stem}: {line.strip()}"


def exists(where: str) -> bool:
    name, text = where.split(": ", 1)
    source = next(ROOT.glob(f"*/src/main/java/**/{name}.java"), None)
    return source is not None and text in map(str.strip, source.read_text().splitlines())


def main() -> int:
    mutators = f"{QUICK},STRONGER" if "--all" in sys.argv[1:] else QUICK
    subprocess.run(
        "mvn -B -q -Dquick -Pmutants -pl harness -am test -Dtest=VerdictsTest".split()
        + ["-Dsurefire.failIfNoSpecifiedTests=false", f"-Dmutators={mutators}"],
        cwd=ROOT,
        check=True,
    )
    mutants = [
        mutant
        for module in MODULES
        for mutant in ElementTree.parse(ROOT / module / REPORT).getroot()
    ]
    survivors = [mutant for mutant in mutants if mutant.get("status") != "KILLED"]
    listed = (
        line.split(" ", 1)
        for module in MODULES
        for line in (ROOT / module / HARMLESS).read_text().splitlines()
        if line[:1].isdigit()
    )
    allowed = {where: int(count) for count, where in listed}
    places = [place(mutant) for mutant in survivors]
    new = [one for one in survivors if places.count(place(one)) > allowed.get(place(one), 0)]
    for mutant in new:
        print(f"{mutant.get('status')}: {place(mutant)} ({mutant.findtext('description')})")
    gone = [where for where in allowed if not exists(where)]
    for where in sorted(gone):
        print(f"listed as harmless, but there is no such line: {where}")
    print(
        f"{len(mutants)} mutants, {len(survivors)} survivors, {len(new)} not known to be harmless"
    )
    return 1 if new or gone else 0


if __name__ == "__main__":
    sys.exit(main())
