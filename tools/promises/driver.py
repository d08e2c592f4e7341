"""Makes one real run, watches it from outside, and leaves all that it saw in the run's folder."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import own_logs
import own_servers
import own_tools
import small_disks
from moments import MOMENTS, Now
from observed import Observed
from outside import Outside, processes_of
from replays import replay
from scenarios import ALL, BASE, MEMBERS, Scenario, steps

WRAPPERS = "META-INF/services/io.ledgerwatch.api.StoreWrapper"
RESIDENT = "io.ledgerwatch.api.promises.Resident"
RUN_SECONDS = 300
COMMAND_SECONDS = 120
BALANCES_SECONDS = 90
ORPHAN_SECONDS = 10  # for nodes to notice that their launcher was killed
POLL_SECONDS = 0.1
CATCH_UP_SECONDS = 20  # for a member that has just come back
QUIET_SECONDS = 2  # for the last commits to reach every member


def build_recorder(api: Path, jar: Path) -> None:
    """Compiles the recorder against the api module and nothing else."""
    sources = (Path(__file__).parent / "recorder").glob("*.java")
    javac = Path(os.environ["JAVA_HOME"], "bin/javac") if os.getenv("JAVA_HOME") else "javac"
    with tempfile.TemporaryDirectory() as classes, zipfile.ZipFile(jar, "w") as archive:
        subprocess.run([javac, "-cp", api, "-d", classes, *sources], check=True)
        for file in Path(classes).rglob("*.class"):
            archive.write(file, file.relative_to(classes))
        archive.writestr(WRAPPERS, "io.ledgerwatch.promises.Recorder")
        archive.writestr("META-INF/MANIFEST.MF", f"Premain-Class: {RESIDENT}\n")


def _toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


class Driver:
    def __init__(self, scenario: Scenario, folder: Path, command: list[str], jar: Path) -> None:
        self.scenario = scenario
        self.folder = folder
        self.command = command
        self.jar = jar
        self.environment = os.environ | {"PROMISES_RUN": str(folder)}
        self.observed = Observed()
        self.ended = threading.Event()
        self.own_nodes: dict[str, Any] = {}

    def drive(self) -> None:
        (self.folder / "record/lie").mkdir(parents=True, exist_ok=True)
        for lie in self.scenario.lies:
            (self.folder / "record/lie" / lie).touch()
        with ExitStack() as servers:
            self._run(self.prepare(servers, {"store.jars": [str(self.jar)]}))
        self.gather()

    def prepare(self, servers: ExitStack, more: dict[str, Any]) -> Path:
        """Starts the servers that a user would have, and writes the plan."""
        plan = BASE | self.scenario.plan | more
        plan["duration"] = f"{plan['duration']}s"
        if self.scenario.own_etcd:
            plan |= self._start_etcd(servers)
        if self.scenario.own_postgresql:
            plan |= self._start_postgresql(servers)
        if self.scenario.pipeline:
            plan |= self._start_pipeline(servers)
        if self.scenario.ledger:
            plan |= self._write_ledger(*self.scenario.ledger)
        file = self.folder / "plan.toml"
        file.write_text("".join(f"{key} = {_toml(value)}\n" for key, value in plan.items()))
        return file

    def gather(self) -> None:
        """Asks the commands and the store's own tools about a run that has ended."""
        (self.folder / "ballast").unlink(missing_ok=True)
        for node in self.scenario.small_disks:
            small_disks.keep(self.folder, node)
            if small_disks.was_full(self.folder, node):
                self.observed.met_full_disk.append(node)
        with (self.folder / "record/history.jsonl").open("w") as out:
            self.observed.history_status = self._call("history", self.folder, out=out).returncode
        report = json.loads((self.folder / "report.json").read_text())
        self.observed.replays = [
            replay(self._call, self.folder, one["evidence"]) for one in report["violations"]
        ]
        self._collect()
        self.observed.save(self.folder)
        if self.scenario.in_own_log:
            own_logs.save(self.folder, self.scenario.store)

    def _write_ledger(self, example: str, right: str, wrong: str) -> dict[str, Any]:
        text = (own_servers.EXAMPLES / "ledger" / example).read_text()
        (self.folder / example).write_text(text.replace(right, wrong))
        return {"store.options.setup": example}

    def _start_pipeline(self, servers: ExitStack) -> dict[str, Any]:
        pipeline = own_servers.kafka_pipeline(Path(f"{self.folder}.pipeline"))
        self.own_nodes = servers.enter_context(pipeline)
        node = self.own_nodes["pipeline"]
        topic = {"name": "topic", "kind": "kafka", "endpoints": [node["broker"]]}
        topic["options"] = {"topic_prefix": "bank"}
        return {"store.endpoints": [node["address"]], "followers": [topic]}

    def _start_etcd(self, servers: ExitStack) -> dict[str, Any]:
        """Beside the run's folder, so that its processes are not taken for the run's."""
        self.own_nodes = servers.enter_context(own_servers.mirrored(Path(f"{self.folder}.etcd")))
        source, mirror = ([self.own_nodes[name]["address"]] for name in ("source", "mirror"))
        follower = {"name": "mirror", "kind": "etcd", "endpoints": mirror}
        return {"store.endpoints": source, "followers": [follower]}

    def _start_postgresql(self, servers: ExitStack) -> dict[str, Any]:
        self.own_nodes = servers.enter_context(own_servers.postgresql_pair())
        self.environment |= own_servers.LOGIN
        return {"store.endpoints": [node["address"] for node in self.own_nodes.values()]}

    def _collect(self) -> None:
        with tempfile.TemporaryDirectory() as elsewhere:
            file = Path(elsewhere, "collected/report.json")
            status = self._call("collect", self.folder, "--out", file.parent).returncode
            report = json.loads(file.read_text()) if file.exists() else None
        self.observed.collected = {"status": status, "report": report}

    def _run(self, plan: Path) -> None:
        started = time.monotonic()
        with (self.folder / "record/launcher.txt").open("w") as out:
            launcher = subprocess.Popen(
                [*self.command, "run", plan, "--out", self.folder],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
            )
        with ThreadPoolExecutor() as pool:
            meddling = pool.submit(self.meddle, launcher.pid)
            try:
                while launcher.poll() is None and time.monotonic() - started < RUN_SECONDS:
                    self.watch()
                    time.sleep(POLL_SECONDS)
                self.observed.exit_status = launcher.poll()
                self.observed.seconds = time.monotonic() - started
                self.watch()
            finally:
                self.ended.set()
                launcher.kill()
                launcher.wait()
                self._clear_away()
            meddling.result()

    def _clear_away(self) -> None:
        exited = self.observed.exit_status is not None and self.observed.exit_status >= 0
        deadline = time.monotonic() + (0 if exited else ORPHAN_SECONDS)
        while (left := processes_of(self.folder)) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
        self.observed.left_behind = left
        for pid in left:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def watch(self) -> None:
        file = self.folder / "report.json"
        if not file.exists():
            return
        report, seen = json.loads(file.read_text()), self.observed
        seen.load_average = max(seen.load_average, os.getloadavg()[0])
        seen.early_pass |= report["verdict"] == "pass" and not report["ended"]
        if (progress := report["progress"])["phase"] == "load":
            # Later, the check itself pauses a node.
            if not MOMENTS["last-seconds"](Now(report, self.folder, seen)):
                seen.silent = sorted({*seen.silent, *progress["nodes_down"]})
            seen.longest_lag = max(seen.longest_lag, report["now"]["audit_lag_millis"] / 1000)
            if progress["leader"] and progress["leader"] not in seen.leaders:
                seen.leaders.append(progress["leader"])
        for copy, version in report["verified_through"].items():
            if int(version) and int(version) not in seen.verified.setdefault(copy, []):
                seen.verified[copy].append(int(version))
        for violation in report["violations"]:
            seen.reported_at = seen.reported_at or time.time()
            if violation["named_at"]:
                seen.named_at.setdefault(str(violation["first_bad_commit"]), time.time())

    def meddle(self, launcher: int) -> None:
        outside = Outside(
            self.scenario, self.folder, launcher, self.environment, self.observed, self.own_nodes
        )
        if not self._await(self.scenario.steps_from):
            return
        # A node that is gone ends the steps, and the checks say which of them were left.
        with suppress(ProcessLookupError):
            for step in self.scenario.steps:
                if self.ended.wait(step.after_seconds):
                    return
                if step.action != "await":
                    outside.take(step)
                elif not self._await(step.nodes):
                    return
                self.observed.steps_done += 1
            reads = self.scenario.verdict == "pass" and self.scenario.read_at_the_end
            if reads and self._await("last-seconds"):
                if self.scenario.store == "reference":
                    self._read_copies(outside)
                else:
                    self._read_members(outside)

    def _read_copies(self, outside: Outside) -> None:
        # The launcher would stop the store as soon as there is a verdict.
        outside.stop("launcher")
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._read_balances, self.scenario.read_at_the_end))
        outside.resume("launcher")

    def _read_members(self, outside: Outside) -> None:
        """A copy that stands still holds the closing open. The launcher has a cluster to run."""
        has_follower = "follower" in self.scenario.copies and not self.scenario.seed
        script = "0 stop follower-1; 0 resume follower-1"
        late = f"hold.{[copy for copy in self.scenario.copies if copy in MEMBERS][-1]}"
        hold, release = steps(script if has_follower else f"0 lie {late}; 0 retract {late}")
        outside.take(hold)
        if self._await("closing") and not self.ended.wait(QUIET_SECONDS):
            for member, lines in self._balances_once_alike(outside).items():
                if lines:
                    (self.folder / f"record/{member}.csv").write_text("\n".join(lines))
                    self.observed.final_balances.append(member)
        outside.take(release)

    def _balances_once_alike(self, outside: Outside) -> dict[str, list[str]]:
        scenario, deadline = self.scenario, time.monotonic() + CATCH_UP_SECONDS
        while True:
            read = {
                name: own_tools.balances(scenario.store, node, scenario.balances_query)
                for name, node in outside.nodes.items()
                if name in scenario.read_at_the_end
            }
            alike = all(read.values()) and len({*map(tuple, read.values())}) == 1
            if alike or time.monotonic() > deadline or self.ended.wait(QUIET_SECONDS):
                return read

    def _await(self, moment: str) -> bool:
        file = self.folder / "report.json"
        while not self.ended.is_set():
            report = file.exists() and json.loads(file.read_text())
            if report and MOMENTS[moment](Now(report, self.folder, self.observed)):
                return True
            time.sleep(POLL_SECONDS / 5 if moment == "strike" else POLL_SECONDS)
        return False

    def _read_balances(self, copy: str) -> None:
        deadline = time.monotonic() + BALANCES_SECONDS
        while time.monotonic() < deadline and not self.ended.is_set():
            with (self.folder / f"record/{copy}.csv").open("w") as out:
                result = self._call("balances", self.folder, "--copy", copy, out=out)
            version = re.search(r"^version (\d+)$", result.stderr, re.MULTILINE)
            if result.returncode == 0 and version:
                self.observed.balances[copy] = int(version[1])
                return

    def _call(
        self, *words: str | Path, out: Any = subprocess.PIPE
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*self.command, *words],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=subprocess.PIPE,
            text=True,
            timeout=COMMAND_SECONDS,
        )


def drive(scenario: Scenario, folder: Path, command: list[str], jar: Path) -> None:
    if scenario.small_disks:
        words = [sys.executable, __file__, scenario.name, folder, jar, *command]
        subprocess.run([*small_disks.NAMESPACE, *words], check=True)
    else:
        Driver(scenario, folder, command, jar).drive()


if __name__ == "__main__":
    named = next(scenario for scenario in ALL if scenario.name == sys.argv[1])
    with small_disks.run_folder(Path(sys.argv[2]), named.small_folder) as place:
        Driver(named, place, sys.argv[4:], Path(sys.argv[3])).drive()
