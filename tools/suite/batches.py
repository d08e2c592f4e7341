"""Lets a module's quick test classes share a JVM, whose start costs more than most of them."""

from collections import defaultdict

from .durations import is_quick
from .jobs import Job, Needs

CLASSES = 12


def batched(jobs: list[Job]) -> list[Job]:
    result, quick = [], defaultdict(list)
    for job in jobs:
        (quick[job.module] if job.needs is Needs.LANE and is_quick(job) else result).append(job)
    for module, classes in quick.items():
        for first in range(0, len(classes), CLASSES):
            head, *more = batch = classes[first : first + CLASSES]
            name = f"{head.name}+{len(more)}" if more else head.name
            tests = tuple(test for job in batch for test in job.tests)
            result.append(Job(name, Needs.LANE, module, tests))
    return result
