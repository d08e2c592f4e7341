"""What a scenario is: a plan, the faults from outside, and the verdict that is due."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple, Sequence

MEMBERS = ("primary", "replica-1", "replica-2")
LATE = 50  # the sequence number from which a mistaken ledger goes wrong

# Load is light and `min_load` low, so that a busy machine does not decide a verdict.
BASE: dict[str, Any] = {
    "seed": 1,
    "duration": 12,
    "store.kind": "reference",
    "bank.accounts": 5_000,
    "bank.total": 100_003,
    "load.workers": 12,
    "load.rate": 1_000,
    "load.skew": 0.9,
    "harness.keep_log": True,
    "pass.min_load": 0.05,
}


class Step(NamedTuple):
    """An action of `outside.Outside` on some nodes, this long after the step before.

    A node may also be a role or a side. The action "await" names one of `moments.MOMENTS` instead,
    and "do" one of `deeds.DEEDS` and then a node.
    """

    after_seconds: float
    action: str
    nodes: str


@dataclass(frozen=True)
class Scenario:
    name: str
    verdict: str  # or "fail-if-lost", where the record decides between a fail and a pass
    plan: dict[str, Any] = field(default_factory=dict)  # over BASE; `duration` is in seconds
    steps: tuple[Step, ...] = ()
    steps_from: str = "load"  # the moment from which the first step counts
    reasons: tuple[str, ...] = ()  # the verdict must give one of these
    blind_seconds: int = 0  # for which the plan itself keeps the audit from seeing a bug
    small_disks: tuple[str, ...] = ()  # nodes whose disks the steps fill
    needs_chains: bool = False
    needs_unknowns: bool = False
    needs_late_answer: bool = False  # the reply that the bug struck, or else an acknowledgement
    needs_replies_off_the_log: bool = False  # acknowledgements came while every log node was dead
    needs_pause: str = ""  # the reason for which load must have paused
    loses_records: bool = False  # more log disks are lost than the log is built to bear
    kind: str = ""  # of the finding
    wrong_millis: int = 0  # for which reads were wrong, if the finding must say for how long
    kept_on: tuple[str, ...] = ()  # copies that keep what the others lose
    replaced: tuple[str, ...] = ()  # copies that may lack a stretch of history, if the report says
    loses_struck_copy: bool = False
    small_folder: bool = False  # the run's own folder is on a disk that the steps fill
    loses_replies: bool = False  # workers lose their disks, so a loss may be only a lower bound
    also: tuple[str, ...] = ()  # other verdicts that are right
    struck: tuple[str, ...] = ()  # the copies that the last deed harms
    lies: tuple[str, ...] = ()  # those of Liar.java that are told from the start
    collects: str = ""  # the verdict due from `collect`, where the launcher is killed
    own_etcd: bool = False  # the store and a mirror are started by the check, as by a user
    own_postgresql: bool = False  # likewise a primary and a standby, with an ordinary login
    pipeline: bool = False  # likewise PostgreSQL, Debezium and a Kafka broker
    ledger: tuple[str, ...] = ()  # a setup in examples/ledger, a text in it, and its replacement
    in_own_log: str = ""  # which commits of the members' logs are bad: see `Run.spoiled`
    sums_wrongly: bool = False  # the fault is the first wrong total on record
    times_outages: bool = False
    overloaded: bool = False
    alone: bool = False  # it needs the machine to itself
    seeds: tuple["Scenario", ...] = ()  # it is a campaign, whose runs are these
    seed: int = 0  # it is that seed of a campaign

    def setting(self, key: str) -> Any:
        return (BASE | self.plan)[key]

    @property
    def store(self) -> str:
        return str(self.setting("store.kind"))

    @property
    def journal(self) -> bool:
        return self.store == "sql" or "store.options.journal" in self.plan

    @property
    def has_operations(self) -> bool:
        return "load.holds" in self.plan

    @property
    def escrows(self) -> int:
        """A ledger's holds: one for every eight accounts, in whole pairs of each currency."""
        if not (self.ledger and self.has_operations):
            return 0
        step = 2 * self.setting("bank.currencies")
        return int(self.setting("bank.accounts") // 8 // step * step)

    @property
    def reads_the_past(self) -> bool:
        sql = self.store in ("postgresql", "mariadb", "mysql", "sql")
        return not sql and self.plan.get("store.options.old_reads", True)

    @property
    def copies(self) -> tuple[str, ...]:
        """Those whose reads are held against the model."""
        if self.pipeline:
            return "primary", "topic"
        if self.own_postgresql:
            return MEMBERS[:2]
        members = MEMBERS[:1] if self.own_etcd else MEMBERS
        alone = self.store in ("mariadb", "mysql") or "store.options.shards" in self.plan
        alone |= self.plan.get("store.options.subscriber") == "none"
        return members if alone else (*members, "follower")

    @property
    def balances_query(self) -> str:
        table, key, balance = (
            self.plan.get(f"store.options.account_{what}", usual)
            for what, usual in (("table", "account"), ("id", "id"), ("balance", "balance"))
        )
        if "store.options.account_key" in self.plan:
            key = "ledgerwatch_number"
        return f"SELECT {key}, {balance} FROM ledgerwatch.{table} ORDER BY 1"

    @property
    def orders_commits(self) -> bool:
        """Whether each reply has a position of its own."""
        shared = {"store.options.shared_versions", "store.options.shards"}
        return self.reads_the_past and shared.isdisjoint(self.plan)

    @property
    def read_at_the_end(self) -> tuple[str, ...]:
        if self.store == "reference":
            # That takes a pause of the launcher, which a campaign keeps to itself.
            return () if self.seed else ("primary", "replica-1", "replica-2", "follower")
        if self.own_postgresql:
            return "source", "standby"
        if self.pipeline:
            return ("pipeline",)
        if "store.options.shards" in self.plan:
            return ("router-1",)
        return ("source",) if self.own_etcd else ("member-1", "member-2", "member-3")

    @property
    def least_commits(self) -> int:
        share, rate = self.setting("pass.min_load"), self.setting("load.rate")
        return int(share * rate * self.setting("duration"))

    @property
    def hides_replies(self) -> bool:
        """Whether some never reach the log, which then settles a lost commit as aborted."""
        return self.loses_records or self.loses_replies or self.kills_launcher

    @property
    def restarts_the_log(self) -> bool:
        """If so, nothing shows the harness that the log's disks did not go back meanwhile."""
        started = (step.nodes.split() for step in self.steps if step.action == "start")
        return any({"log", "harness"} & set(nodes) for nodes in started)

    @property
    def kills_launcher(self) -> bool:
        return any(step[1:] == ("kill", "launcher") for step in self.steps)


def steps(script: str) -> tuple[Step, ...]:
    """Reads "SECONDS ACTION NODE...; ..."."""
    parts = (step.split(maxsplit=2) for step in script.split(";"))
    return tuple(Step(float(after), action, nodes.strip()) for after, action, nodes in parts)


def fault(at: int, action: str, target: str, lasts: int = 0, **more: str) -> dict[str, str]:
    ending = {"for": f"{lasts}s"} if lasts else {}
    return {"at": f"{at}s", "action": action, "target": target, **ending, **more}


def bug(name: str, at: int, **more: Any) -> dict[str, Any]:
    return {"name": name, "at": f"{at}s", **more}


def caught(
    name: str,
    under: str,
    *faults: dict[str, str],
    script: str = "",
    beside: Sequence[dict[str, Any]] = (),
) -> Scenario:
    plan = {"duration": 40, "bugs": [bug(name, 4), *beside], "faults": list(faults)}
    return Scenario(f"{name}-{under}", "fail", plan, steps(script) if script else ())


def lost(name: str, reasons: str, script: str, **more: Any) -> Scenario:
    plan = {"duration": 20, "pass.max_pause": "5s"}
    return Scenario(
        name, "inconclusive", plan, steps(script), reasons=tuple(reasons.split()), **more
    )
