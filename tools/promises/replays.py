"""Replays a copy of some evidence far from its run: as it is, rearranged, and without its rows."""

import json
import re
import subprocess
import tempfile
import zipfile
from pathlib import Path
from typing import Any, Callable

SWAPPED = {"primary": "replica-1", "replica-1": "primary"}


def _swapped(text: str) -> str:
    return re.sub("|".join(SWAPPED), lambda name: SWAPPED[name[0]], text)


def _rearranged(text: str) -> str:
    evidence = json.loads(_swapped(text))
    return json.dumps(evidence | {"filings": evidence["filings"][::-1]})


def _hollow(text: str) -> str:
    return json.dumps(json.loads(text) | {"filings": []})


def _words(text: str) -> list[str]:
    """Of copies that gave a failed check the same rows, any one may be quoted."""
    return sorted(re.findall(r"[\w-]+", re.sub(r"On \S+, (?=the check .* rows?:)", "", text)))


def replay(
    call: Callable[..., subprocess.CompletedProcess[str]], folder: Path, evidence: str | None
) -> dict[str, Any]:
    if evidence is None:
        return {"status": None, "output": "", "status_without_exhibits": None}

    def changed(change: Callable[[str], str]) -> subprocess.CompletedProcess[str]:
        with zipfile.ZipFile(folder / evidence) as source, zipfile.ZipFile(copy, "w") as target:
            for name in source.namelist():
                text = source.read(name).decode()
                target.writestr(name, change(text) if name == "evidence.json" else text)
        return call("replay", copy)

    with tempfile.TemporaryDirectory() as elsewhere:
        copy = Path(elsewhere, "evidence.zip")
        whole = changed(str)
        rearranged = _swapped(changed(_rearranged).stdout)
        return {
            "status": whole.returncode,
            "output": whole.stdout,
            "same_when_rearranged": _words(rearranged) == _words(whole.stdout),
            "status_without_exhibits": changed(_hollow).returncode,
        }
