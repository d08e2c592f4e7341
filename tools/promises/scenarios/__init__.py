"""The runs that are made."""

from .basic import BUGS, CLEAN, FULL_LOAD, LOSSES, PLAIN
from .cells import CELLS
from .combined import COMBINED
from .disks import DISKS
from .drawing import drawn
from .failures import FAILURES, crash
from .going_back import GOING_BACK
from .hot import HOT
from .journal import JOURNAL
from .managed import MANAGED
from .moments import MOMENTS
from .operations import OPERATIONS
from .operators import OPERATORS
from .overload import OVERLOAD
from .reading import READING
from .real import REAL
from .shape import BASE, LATE, MEMBERS, Scenario, Step, steps
from .waking import WAKING
from .warm import WARM
from .witnesses import WITNESSES

__all__ = ["ALL", "BASE", "LATE", "MANAGED", "MEMBERS", "QUICK", "SHORT"]
__all__ += ["JOURNAL", "OPERATIONS", "WARM"]
__all__ += ["Scenario", "Step", "crash", "drawn", "named", "steps"]

ALL = [*HOT, *MOMENTS, *WAKING, *DISKS, *COMBINED, *CLEAN, *LOSSES, *BUGS, *PLAIN]
ALL += [*FAILURES, *WITNESSES, *READING, *REAL, *OPERATORS, *GOING_BACK, *CELLS, *MANAGED]
ALL += [*OPERATIONS, *JOURNAL, *WARM, FULL_LOAD, *OVERLOAD]


def named(names: str) -> list[Scenario]:
    by_name = {scenario.name: scenario for scenario in ALL}
    return [by_name[name] for name in names.split()]


SHORT = named("mixed-faults lost-update-leader-killed members-restored")

QUICK = SHORT + named(
    """
    thirds failovers log-disk-old commit-disk-empty
    copy-disks whole-harness-restarts torn-replication-no-auditors lost-acked-commit-workers-wake
    load-lost log-quorum-lost history-lost store-wiped last-second-lost
    tail-lost-with-log-and-workers crash-12-log-worker-store-sound primary-slips
    replies-lost-with-log-and-workers torn-replication-shared-versions one-scan-row-dropped
    one-leg-row-dropped torn-replication-primary-lost-300ms torn-commit-run-folder-full
    premature-snapshot-leader-keeps-dying etcd-leaders-fail etcd-member-disks etcd-restored
    postgresql-leaders-fail postgresql-harness-fails postgresql-member-disks
    """
)
