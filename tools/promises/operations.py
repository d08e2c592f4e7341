"""What a transfer is, by docs/operations.md. A key at or above `accounts` is a hold."""

from typing import Iterable

from record import Sent


def _numbers(text: str) -> list[int]:
    return [int(word) for word in text.split(":") if word]


def asks_for(sent: Sent, legs: dict[int, int], accounts: int) -> bool:
    """Whether the call of a ledger's function makes these legs. It knows what a hold has."""
    function, keys, amounts = sent.payment[1], *map(_numbers, sent.payment[2:4])
    if function == "pay":
        return sorted(zip(keys, amounts, strict=True)) == sorted(legs.items())
    if function == "place_hold":
        return legs == {keys[0]: amounts[0], keys[1]: -amounts[0]} and keys[0] >= accounts
    payer, payee = legs
    due = [payer, payee] if function == "capture_hold" else [payer]
    return keys == due and payer >= accounts


def placed(sent: Sent, accounts: int) -> int | None:
    return next((key for key, by in sent.legs.items() if key >= accounts and by > 0), None)


def ended(sent: Sent, accounts: int) -> int | None:
    return next((key for key, by in sent.legs.items() if key >= accounts and by < 0), None)


def partner(sent: Sent) -> int | None:
    """The hold that it reads, and does not write."""
    if sent.payment[1:2] == ("place_hold",):
        rival = _numbers(sent.payment[2])[2]
        return rival if rival >= 0 else None
    return next((row.key for row in sent.rows if row.expected == row.new), None)


def over_the_limit(in_order: Iterable[Sent], accounts: int) -> list[Sent]:
    existing, found = set(), []
    for sent in in_order:
        existing.discard(ended(sent, accounts))
        if hold := placed(sent, accounts):
            existing.add(hold)
            if partner(sent) in existing:
                found.append(sent)
    return found
