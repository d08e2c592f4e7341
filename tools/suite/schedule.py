"""Shares the machine among the jobs. journal/one-test-queue.md has the reasons for its numbers."""

import os
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from itertools import count
from pathlib import Path

from .execution import Result, execute
from .jobs import Job, Needs

CORES = sorted(os.sched_getaffinity(0))
LANES = max(1, len(CORES) * 3 // 10)
OWN_CORES = 6
WIDE = 3


def lanes_of(job: Job, lanes: int) -> int:
    return min(WIDE, lanes) if job.needs is Needs.LANES else 1


def run(
    jobs: list[Job], parent: Path, lanes: int, seconds: Callable[[Job], float]
) -> Iterator[Result]:
    """Yields each result as it comes. A failure stops nothing."""
    pool = ThreadPoolExecutor(len(jobs))
    numbers = count()
    # The lanes that each job under way holds.
    held: dict[Future, int] = {}

    def start(job: Job, holds: int, cores: list[int]) -> Future:
        started = pool.submit(execute, job, parent / str(next(numbers)), holds, cores)
        held[started] = holds
        return started

    def until_free(wanted: int) -> Iterator[Result]:
        while sum(held.values()) > lanes - wanted:
            yield from next_results()

    def next_results() -> Iterator[Result]:
        for done in wait(held, return_when=FIRST_COMPLETED).done:
            del held[done]
            yield done.result()

    def needing(*needs: Needs) -> list[Job]:
        return sorted((job for job in jobs if job.needs in needs), key=seconds, reverse=True)

    for job in needing(Needs.SPARE_TIME):
        start(job, 0, CORES)

    greedy = needing(Needs.OWN_CORES)
    shares = min(len(greedy), max(1, len(CORES) // OWN_CORES))
    users: dict[int, Future] = {}
    for job in greedy:
        while not (free := [share for share in range(shares) if users.get(share) not in held]):
            yield from next_results()
        users[free[0]] = start(job, 1, CORES[free[0] :: shares])
    yield from until_free(lanes)

    for job in needing(Needs.LANE, Needs.LANES):
        yield from until_free(lanes_of(job, lanes))
        start(job, lanes_of(job, lanes), CORES)
    while held:
        yield from next_results()
