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

import commit_log
import small_disks
from deeds import DEEDS
from observed import Observed
from record import batches_so_far
from scenarios import Scenario, Step

REPLY_SECONDS = 30
TORN_BYTES = 5
LEAST_MAIN_BYTES = 32
PROGRESS = b'},"position":'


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


def _of_each_thread(pid: int, file: str) -> list[str]:
    """A thread, or the whole process, may end at any moment."""
    texts = []
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                texts.append(Path(f"/proc/{pid}/task/{thread}/{file}").read_text())
    return [text for text in texts if text]


def _family(pid: int) -> list[int]:
    """A PostgreSQL member is a tree of processes."""
    children = (int(child) for text in _of_each_thread(pid, "children") for child in text.split())
    return [pid, *(member for child in children for member in _family(child))]


def _runs(pid: int) -> bool:
    """Whether any thread is neither stopped nor dead."""
    return any(text.rpartition(") ")[2][0] not in "TZX" for text in _of_each_thread(pid, "stat"))


class Outside:
    def __init__(
        self,
        scenario: Scenario,
        folder: Path,
        launcher: int,
        environment: dict[str, str],
        observed: Observed,
        own_nodes: dict[str, Any],
    ) -> None:
        self.scenario = scenario
        self.own_nodes = own_nodes  # servers that the check started itself
        self.folder = folder
        self.observed = observed
        self.environment = environment
        self.pids = {"launcher": launcher}  # of nodes started here, ahead of nodes.json
        self.nodes: dict[str, Any] = {}
        self.leader = ""  # the lead auditor when a step last stopped or killed it

    def take(self, step: Step) -> None:
        self.nodes = self._read_nodes() | self.own_nodes
        if step.action in ("lie", "retract", "misread", "misquote"):
            getattr(self, step.action)(step.nodes)
            return
        if step.action == "do":
            self.do(*step.nodes.split())
            return
        if "leader" in step.nodes.split() and step.action in ("kill", "stop"):
            report = json.loads((self.folder / "report.json").read_text())
            self.leader = report["progress"]["leader"]
        # The leader may be a stand-in that the step also names.
        names = [*dict.fromkeys(name for word in step.nodes.split() for name in self.names(word))]
        if step.action in ("kill", "drop_tail", "survey"):
            getattr(self, step.action)(names)
        else:
            for name in names:
                getattr(self, step.action)(name)

    def names(self, word: str) -> list[str]:
        group = [name for name, node in self.nodes.items() if word in (node["side"], node["role"])]
        return group or [self.leader if word == "leader" else word]

    def kill(self, names: list[str]) -> None:
        for name in names:
            self.crash(name)
        for name in names:
            self.bury(name)

    def crash(self, name: str) -> None:
        """Kills without waiting."""
        self._signal(name, signal.SIGKILL)
        self.observed.killed_at[name] = time.time()

    def bury(self, name: str) -> None:
        """A node's folder may be touched only when its last thread is gone."""
        pid = self._pid(name)
        with suppress(OSError):
            while len(os.listdir(f"/proc/{pid}/task")) > 1 or belongs_to(pid, self.folder):
                time.sleep(0.01)

    def back_up(self, name: str) -> None:
        """Copies the folder of a node that is stopped or down, for `restore`."""
        if not belongs_to(self._pid(name), self.folder):
            self._hear_out([name])
        self._copy(name)
        self.observed.backup_at = time.time()

    def keep_wal(self, name: str) -> None:
        """Before a rewind overwrites it."""
        shutil.copytree(self._data(name) / "data/pg_wal", self.folder / f"record/{name}.wal")

    def drop_tail(self, names: list[str]) -> None:
        commit_log.drop_tail([self._data(name) for name in names])

    def survey(self, names: list[str]) -> None:
        """Notes what a store that is down has left. It must come just before the store starts."""
        self._hear_out(names)
        if commit_nodes := [name for name in names if self.nodes[name]["role"] == "commit"]:
            self.observed.kept_version = commit_log.last_version([*map(self._data, commit_nodes)])
        self.observed.went_back_at = time.time()

    def _hear_out(self, killed: list[str]) -> None:
        """Waits for the last replies of dead nodes, so that a reply's time tells who gave it."""
        dead_at = max(self.observed.killed_at.get(name, 0) for name in killed)
        deadline = time.monotonic() + REPLY_SECONDS
        for file in self.folder.glob("record/*.calls"):
            pid = int(file.name.split(".")[1])
            while belongs_to(pid, self.folder) and _runs(pid):
                if all(one.told_at or one.sent_at > dead_at for one in batches_so_far(file)):
                    break
                if time.monotonic() > deadline:
                    raise TimeoutError(f"a commit in {file} had no answer in {REPLY_SECONDS} s")
                time.sleep(0.02)

    def stop(self, name: str) -> None:
        self._signal(name, signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self._signal(name, signal.SIGCONT)

    def start(self, name: str) -> None:
        command = self.nodes[name]["command"]
        process = subprocess.Popen(command, env=self.environment, stdin=subprocess.DEVNULL)
        self.pids[name] = process.pid
        threading.Thread(target=process.wait, daemon=True).start()

    def save(self, name: str) -> None:
        """Copies a node's disk, as it is at one instant, for `restore`."""
        self.stop(name)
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

    def misread(self, copy: str, what: str = "reads") -> None:
        """Has Liar.java blank this copy's reads from now, and notes when that was."""
        self.lie(f"{what}.{copy}.{int(time.time() * 1000)}")
        self.lie(f"{what}.{copy}")

    def misquote(self, copy: str) -> None:
        self.misread(copy, "balances")

    def lie(self, what: str) -> None:
        (self.folder / "record/lie").mkdir(exist_ok=True)
        (self.folder / "record/lie" / what).touch()

    def retract(self, what: str) -> None:
        (self.folder / "record/lie" / what).unlink()

    def do(self, deed: str, name: str) -> None:
        if name == "store-leader":
            leaders = json.loads((self.folder / "report.json").read_text())["story"]["leaders"]
            name = [leader["node"] for leader in leaders if leader["node"]][-1]
        self.observed.tampered_at = time.time()
        self.observed.tampered_version = DEEDS[self.scenario.store][deed](self.nodes[name])
        if (
            self.scenario.store == "mongodb"
        ):  # its client is slow to start, and a position is a time
            self.observed.tampered_at = self.observed.tampered_version >> 32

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
        while belongs_to(self._pid(name), self.folder) and _runs(self._pid(name)):
            time.sleep(0.01)  # a signal takes time to stop every thread
        shutil.copytree(self._data(name), self._saved(name))

    def _signal(self, name: str, number: signal.Signals) -> None:
        pid = self._pid(name)
        if not belongs_to(pid, self.folder):
            raise ProcessLookupError(f"{name} is not running")
        is_server = name != "launcher" and self.nodes[name]["role"] in ("member", "follower")
        for member in _family(pid) if is_server else [pid]:
            with suppress(ProcessLookupError):
                os.kill(member, number)

    def _pid(self, name: str) -> int:
        return int(self.pids.get(name) or self.nodes[name]["pid"])

    def _read_nodes(self) -> dict[str, Any]:
        return {node["name"]: node for node in json.loads((self.folder / "nodes.json").read_text())}

    def _data(self, name: str) -> Path:
        return Path(self.nodes[name]["data_dir"])

    def _saved(self, name: str) -> Path:
        return self.folder / "record" / f"{name}.saved"
