"""How long the slow jobs took when they were last recorded."""

from pathlib import Path

from .jobs import Job

FILE = Path(__file__).with_name("durations.txt")
SLOW_SECONDS = 5
KNOWN = {name: int(took) for took, name in map(str.split, FILE.read_text().splitlines())}


def seconds(job: Job) -> float:
    """A job that is not listed is quick, unless it may be a new whole run."""
    return KNOWN.get(job.name, 40 if "IT" in job.name else 3)


def is_quick(job: Job) -> bool:
    return "IT" not in job.name and seconds(job) < SLOW_SECONDS


def record(took: dict[str, float]) -> None:
    slow = sorted(name for name in took if took[name] >= SLOW_SECONDS or "IT" in name)
    FILE.write_text("".join(f"{took[name]:.0f} {name}\n" for name in slow))
