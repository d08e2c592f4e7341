"""Faults from outside, through nothing but nodes.json, signals and the nodes' folders."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable

import small_disks
from scenarios import Step

TORN_BYTES = 5
LEAST_MAIN_BYTES = 32
PROGRESS = b'"progress":{"version":'


def belongs_to(pid: int, folder: Path) -> bool:
    """Whether a process is alive and was started for this run, and so is ours to signal."""
    try:
        words = Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False
    return os.fsencode(f"{folder}/") in words


def processes_of(folder: Path) -> list[int]:
    pids = (int(name) for name in os.listdir("/proc") if name.isdigit())
    return [pid for pid in pids if belongs_to(pid, folder)]


class Outside:
    def __init__(self, folder: Path, launcher: int, environment: dict[str, str]) -> None:
        self.folder = folder
        self.environment = environment
        self.pids = {"launcher": launcher}  # of nodes started here, ahead of nodes.json
        self.leader = ""  # the lead auditor when a step last stopped or killed it

    def take(self, step: Step) -> None:
        for word in step.nodes.split():
            if word == "leader" and step.action in ("kill", "stop"):
                report = json.loads((self.folder / "report.json").read_text())
                self.leader = report["progress"]["leader"]
            side = [name for name, node in self._nodes().items() if node["side"] == word]
            for name in side or [self.leader if word == "leader" else word]:
                getattr(self, step.action)(name)

    def kill(self, name: str) -> None:
        pid = self._signal(name, signal.SIGKILL)
        # Its folder may be touched only when its last thread is gone.
        with suppress(OSError):
            while len(os.listdir(f"/proc/{pid}/task")) > 1 or belongs_to(pid, self.folder):
                time.sleep(0.01)

    def stop(self, name: str) -> None:
        self._signal(name, signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self._signal(name, signal.SIGCONT)

    def start(self, name: str) -> None:
        command = self._nodes()[name]["command"]
        process = subprocess.Popen(command, env=self.environment, stdin=subprocess.DEVNULL)
        self.pids[name] = process.pid
        threading.Thread(target=process.wait, daemon=True).start()

    def save(self, name: str) -> None:
        """Copies a node's disk, as it is at one instant, for `restore`."""
        self.stop(name)
        time.sleep(0.1)
        self._copy(name)
        self.resume(name)

    def restore(self, name: str) -> None:
        shutil.rmtree(self._data(name))
        self._saved(name).rename(self._data(name))

    def empty(self, name: str) -> None:
        shutil.rmtree(self._data(name))
        self._data(name).mkdir()

    def tear(self, name: str) -> None:
        """Cuts the last write to a node's main file short."""
        self._damage(name, lambda content: content[:-TORN_BYTES])

    def rot(self, name: str) -> None:
        """Flips one bit in the middle of a node's main file."""

        def flip(content: bytearray) -> bytearray:
            content[len(content) // 2] ^= 1
            return content

        self._damage(name, flip)

    def misremember(self, name: str) -> None:
        """Flips the one bit of an auditor's facts that raises its progress most."""

        def flip(content: bytearray) -> bytearray:
            at = content.index(PROGRESS) + len(PROGRESS)
            flipped = (content[at] ^ bit for bit in (1, 2, 4, 8))
            content[at] = max(digit for digit in flipped if digit <= ord("9"))
            return content

        self._damage(name, flip)

    def shrink(self, name: str) -> None:
        small_disks.move(self.folder, name)

    def fill(self, name: str) -> None:
        small_disks.fill(self.folder, name)

    def free(self, name: str) -> None:
        small_disks.free(self.folder, name)

    def interrupt(self, name: str) -> None:
        self._signal(name, signal.SIGTERM)

    def _damage(self, name: str, change: Callable[[bytearray], bytearray]) -> None:
        """Works on a copy, since the record links to a log node's real files.

        The main file is the one that holds most. Zeros at its end are room that was set aside.
        """
        self._copy(name)
        files = (file for file in self._saved(name).rglob("*") if file.is_file())
        contents = {file: file.read_bytes().rstrip(b"\0") for file in files}
        main = max(contents, key=lambda file: len(contents[file]))
        if len(contents[main]) < LEAST_MAIN_BYTES:
            raise ValueError(f"{name} has written nothing yet that could be damaged")
        main.write_bytes(change(bytearray(contents[main])))
        self.restore(name)

    def _copy(self, name: str) -> None:
        shutil.copytree(self._data(name), self._saved(name))

    def _signal(self, name: str, number: signal.Signals) -> int:
        pid: int = self.pids.get(name) or self._nodes()[name]["pid"]
        if not belongs_to(pid, self.folder):
            raise ProcessLookupError(f"{name} is not running")
        os.kill(pid, number)
        return pid

    def _nodes(self) -> dict[str, Any]:
        return {node["name"]: node for node in json.loads((self.folder / "nodes.json").read_text())}

    def _data(self, name: str) -> Path:
        return Path(self._nodes()[name]["data_dir"])

    def _saved(self, name: str) -> Path:
        return self.folder / "record" / f"{name}.saved"
