"""How long the slow jobs took when they were last recorded. It only decides their order."""

from pathlib import Path

from .execution import Result
from .jobs import Job

FILE = Path(__file__).with_name("durations.txt")
SLOW_SECONDS = 10
KNOWN = {name: int(took) for took, name in map(str.split, FILE.read_text().splitlines())}


def seconds(job: Job) -> float:
    """A job that is not listed is quick, unless it may be a new whole run."""
    return KNOWN.get(job.name, 40 if "IT" in job.name else 3)


def record(results: list[Result]) -> None:
    slow = [one for one in results if one.seconds >= SLOW_SECONDS or "IT" in one.job.name]
    slow.sort(key=lambda one: one.job.name)
    FILE.write_text("".join(f"{one.seconds:.0f} {one.job.name}\n" for one in slow))
