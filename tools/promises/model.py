"""The bank as it must be: the opening balances, and the committed transfers one at a time."""

from bisect import bisect_left
from typing import Iterable

from record import Sent

MASK = (1 << 64) - 1
MOST_HOLDS = 16_384


def weight(account: int) -> int:
    """The same as `weight` in Seen.java."""
    spread = (account + 1) * 0x9E3779B97F4A7C15 & MASK
    return (spread ^ spread >> 29) | 1


class Bank:
    """Moves only forward. `cuts` are the ends of the ranges that `weighted_sum` will be asked.

    The holds follow the accounts in `balances`. One that has 0 there has no row, unless it is among
    the first `escrows`, which last.
    """

    def __init__(
        self,
        accounts: int,
        escrows: int,
        total: int,
        commits: list[tuple[int, Sent]],
        cuts: Iterable[int] = (),
    ) -> None:
        each, richer = divmod(total, accounts)
        self._lasting = accounts + escrows
        self.balances = [each + 1] * richer + [each] * (accounts - richer) + [0] * MOST_HOLDS
        keys = len(self.balances)
        self.stale: list[tuple[int, Sent]] = []  # commits that had read other balances than these
        self._pending = sorted(commits, key=lambda commit: commit[0], reverse=True)
        self._cuts = sorted({0, keys, *(min(cut, keys) for cut in cuts)})
        self._sums = [
            sum(weight(account) * self.balances[account] for account in range(start, end))
            for start, end in zip(self._cuts, self._cuts[1:])
        ]

    def advance(self, version: int) -> None:
        while self._pending and self._pending[-1][0] <= version:
            at, sent = self._pending.pop()
            if any(self.balances[row.key] != (row.expected or 0) for row in sent.rows):
                self.stale.append((at, sent))
            for account, change in sent.legs.items():
                self.balances[account] += change
                self._sums[bisect_left(self._cuts, account + 1) - 1] += weight(account) * change

    def lines(self) -> list[str]:
        rows = enumerate(self.balances)
        return [f"{key},{held}" for key, held in rows if held or key < self._lasting]

    def weighted_sum(self, start: int, end: int) -> tuple[int, int]:
        """How many rows a range of keys has, and the sum of their weighted balances."""
        start, end = min(start, len(self.balances)), min(end, len(self.balances))
        sums = self._sums[bisect_left(self._cuts, start) : bisect_left(self._cuts, end)]
        absent = self.balances[max(start, self._lasting) : end].count(0)
        return end - start - absent, sum(sums) & MASK


def covers(spans: Iterable[tuple[int, int]], start: int, end: int) -> bool:
    """Whether the spans together leave no gap from start to end."""
    for low, high in sorted(spans):
        if low <= start:
            start = max(start, high)
    return start >= end
