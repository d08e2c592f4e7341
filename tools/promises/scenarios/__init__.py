"""The runs that are made."""

from .basic import BUGS, CLEAN, FULL_LOAD, LOSSES, SHORT
from .combined import COMBINED
from .disks import DISKS
from .drawing import drawn
from .hot import HOT
from .moments import MOMENTS
from .shape import BASE, Scenario, Step, steps
from .waking import WAKING

__all__ = ["ALL", "BASE", "SHORT", "Scenario", "Step", "drawn", "steps"]

ALL = [*HOT, *MOMENTS, *WAKING, *DISKS, *COMBINED, *CLEAN, *LOSSES, *BUGS, *SHORT, FULL_LOAD]
