"""The runs behind docs/performance.md. Each is an example plan with some keys overridden."""

from itertools import product
from typing import NamedTuple

BUGS = (
    "lost-update torn-replication skipped-stream-entry duplicated-stream-entry lost-acked-commit"
    " silent-corruption torn-commit aborted-but-applied applied-twice misrouted-credit"
    " skipped-replica-entry late-leg reordered-stream-entry bit-rot"
    " premature-snapshot collected-snapshot"
).split()
ON_PRIMARY = "bit-rot torn-replication silent-corruption late-leg premature-snapshot".split()
ACTIONS = ("kill", "pause", "partition")
STRIKE_SECONDS = 8

# Longer than the 10 s allowed for naming, so that the fault's end cannot help to meet it.
FAULT_SECONDS = 13


class Case(NamedTuple):
    name: str
    figures: str  # the key in figures.BY_NAME
    settings: list[str]
    plan: str = "examples/full.toml"


def bug(name: str, more: str = "", at: float = STRIKE_SECONDS) -> str:
    return f'bugs=[{{name="{name}", at="{at}s"{more}}}]'


def fault(
    action: str, target: str, at: float, lasts: int = 0, share: str = "", every: int = 0
) -> str:
    keys = {"at": f"{round(at * 1000)}ms", "action": action, "target": target, "share": share}
    keys |= {"for": f"{lasts}s" if lasts else "", "every": f"{every}s" if every else ""}
    return "{" + ", ".join(f'{key}="{value}"' for key, value in keys.items() if value) + "}"


def faults(*entries: str) -> str:
    return f"faults=[{', '.join(entries)}]"


def naming(name: str, *settings: str) -> Case:
    return Case(name, "naming", ["duration=40s", *settings])


def strikes() -> list[Case]:
    return [
        naming("bug/100-lost-updates", bug("lost-update", ", count=100")),
        naming("bug/uneven-total", bug("torn-replication"), "bank.total=200000777"),
        *(naming(f"bug/primary/{name}", bug(name, ', copy="primary"')) for name in ON_PRIMARY),
    ]


def thirds() -> list[Case]:
    """Each bug under each action; the fault comes before the strike and just after it in turn."""
    cases = []
    for turn, action in enumerate(ACTIONS):
        # A third of each role: with two log nodes down there is no load for a bug to strike.
        before = [
            fault(action, role, STRIKE_SECONDS - 1, FAULT_SECONDS, "1/3")
            for role in ("worker", "log", "auditor")
        ]
        during = [fault(action, "harness", STRIKE_SECONDS + 0.4, FAULT_SECONDS, "1/3")]
        for number, name in enumerate(BUGS):
            hit = before if (number + turn) % 2 else during
            seed = f"seed={len(cases) + 1}"
            cases.append(naming(f"third/{action}/{name}", seed, bug(name), faults(*hit)))
    return cases


def worst_thirds() -> list[Case]:
    """Each bug under each action. The audit's delay makes sure that the log is gone before it."""
    cases = []
    for label, target, fault_after, delay in (
        ("auditors-before", "auditor", -1, 0),
        ("auditors", "auditor", 0.4, 0),
        ("leader", "leader", 0.4, 0),
        ("logs", "log", 1.2, 2),
    ):
        for action, name in product(ACTIONS, BUGS):
            hit = faults(fault(action, target, STRIKE_SECONDS + fault_after, FAULT_SECONDS))
            behind = f"harness.audit_delay={delay}s"
            cases.append(naming(f"worst/{label}/{action}/{name}", bug(name), hit, behind))
    return cases


def waits() -> list[Case]:
    hits = [(target, action) for target in ("log-1", "leader", "worker-1") for action in ACTIONS]
    hits += [("log-1", "wipe"), ("primary-1", "kill"), ("replica-1-1", "kill")]
    return [
        Case(
            f"waits/{target}/{action}",
            "waits",
            ["duration=24s", faults(fault(action, target, 12, 7))],
        )
        for target, action in hits
    ] + [
        Case(f"down/{target}", "waits", ["duration=24s", faults(fault("kill", target, 12))])
        for target in ("log-1", "leader")
    ]


def long_runs() -> list[Case]:
    doubt = faults(
        fault("kill", "worker", 4, 4, "1/3", every=10),
        fault("partition", "worker", 9, 3, "1/6", every=10),
        fault("kill", "commit", 12, 5, "1/3", every=20),
    )
    failovers = faults(*(fault("kill", f"commit-{n}", 2 + 10 * n, 3) for n in (1, 2, 3)))
    return [
        Case("long/failovers", "steady", ["duration=40s", failovers]),
        Case("five-minutes", "steady", []),
        Case("long/unknown", "steady", ["duration=60s", doubt]),
        naming("long/unknown-lost-ack", "duration=60s", doubt, bug("lost-acked-commit", at=31)),
        naming("long/delay-40s", "duration=70s", "harness.audit_delay=40s", bug("lost-update")),
    ]


def losses() -> list[Case]:
    hits = {
        "workers": fault("kill", "worker", 8),
        "log-quorum": fault("kill", "log", 8, share="2/3"),
        "commit-quorum": fault("kill", "commit", 8, share="2/3"),
        "two-log-disks": fault("wipe", "log", 8, 2, "2/3"),
    }
    return [
        Case(f"lost/{name}", "ending", ["duration=20s", "pass.max_pause=10s", faults(hit)])
        for name, hit in hits.items()
    ]


def speeds() -> list[Case]:
    benchmark = "examples/benchmark.toml"
    small = ["bank.accounts=10000", "bank.total=1000000", "load.workers=16", "load.rate=1000"]
    large = ["bank.accounts=20000000", "bank.total=2000000000"]
    kept = ["harness.keep_log=true", bug("torn-replication", at=20)]
    return [
        Case("max/0.6", "steady", [], benchmark),
        Case("max/0.9", "steady", ["load.skew=0.9"], benchmark),
        Case("audit/2m", "steady", ["duration=30s"]),
        Case("audit/20m", "steady", ["duration=30s", *large]),
        *(
            Case(f"hot/{n}", "steady", ["duration=30s", f"bank.accounts={n}", f"bank.total={n}000"])
            for n in (8, 100, 10_000)
        ),
        Case("commands/small", "commands", [*kept, *small]),
        Case("commands/full", "commands", kept),
    ]


ALL = strikes() + worst_thirds() + thirds() + waits() + long_runs() + losses() + speeds()
