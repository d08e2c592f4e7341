"""The bank as it must be: the opening balances, and the committed transfers one at a time."""

from bisect import bisect_left
from typing import Iterable

from record import Sent

MASK = (1 << 64) - 1


def weight(account: int) -> int:
    """The same as `weight` in Seen.java."""
    spread = (account + 1) * 0x9E3779B97F4A7C15 & MASK
    return (spread ^ spread >> 29) | 1


class Bank:
    """Moves only forward. `cuts` are the ends of the ranges that `weighted_sum` will be asked."""

    def __init__(
        self, accounts: int, total: int, commits: list[tuple[int, Sent]], cuts: Iterable[int] = ()
    ) -> None:
        each, richer = divmod(total, accounts)
        self.balances = [each + 1] * richer + [each] * (accounts - richer)
        self.stale: list[tuple[int, Sent]] = []  # commits that had read other balances than these
        self._pending = sorted(commits, key=lambda commit: commit[0], reverse=True)
        self._cuts = sorted({0, accounts, *(min(cut, accounts) for cut in cuts)})
        self._sums = [
            sum(weight(account) * self.balances[account] for account in range(start, end))
            for start, end in zip(self._cuts, self._cuts[1:])
        ]

    def advance(self, version: int) -> None:
        while self._pending and self._pending[-1][0] <= version:
            at, sent = self._pending.pop()
            if any(
                self.balances[key] != read for key, read in zip(sent.rows[::3], sent.rows[1::3])
            ):
                self.stale.append((at, sent))
            for account, change in sent.legs.items():
                self.balances[account] += change
                self._sums[bisect_left(self._cuts, account + 1) - 1] += weight(account) * change

    def lines(self) -> list[str]:
        return [f"{account},{held}" for account, held in enumerate(self.balances)]

    def weighted_sum(self, start: int, end: int) -> tuple[int, int]:
        """How many accounts a range of keys has, and the sum of their weighted balances."""
        start, end = min(start, len(self.balances)), min(end, len(self.balances))
        sums = self._sums[bisect_left(self._cuts, start) : bisect_left(self._cuts, end)]
        return end - start, sum(sums) & MASK


def covers(spans: Iterable[tuple[int, int]], start: int, end: int) -> bool:
    """Whether the spans together leave no gap from start to end."""
    for low, high in sorted(spans):
        if low <= start:
            start = max(start, high)
    return start >= end
