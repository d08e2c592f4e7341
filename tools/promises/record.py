"""Reads what the recorder wrote: a file NODE.PID.calls for each life of each process.

Each line is the time in milliseconds, then one of:

    disk FILE LENGTH        the length of a log node's segment, seen before the next batch left
    sent BATCH WRITES...    for each transaction: key,expected,value,key,... with %XX escapes,
                            and + before the key of a chained write. A call of a ledger's
                            function comes first, as =id,from,to,amount,fee account,fee or as
                            =id,function,account:account...,amount:amount...,0,0
    total COPY ASKED_AT ACCOUNTS SUM            what the store itself added up
    told BATCH STATUS:VERSION:MILLIS...         with the time at which the adapter had each answer
    CALL COPY RESULT AFTER VERSION FROM TO ODD_PAGES ACCOUNTS WEIGHTED_SUM
    applied primary POSITION,KEY,RECEIPT...     receipts that the audit was shown in a history

CALL is scan, read or changes; "probe" for any call of the constant reading; or "present" for a scan
of a snapshot taken now, whose VERSION is then the time at which it was asked for.
"""

import re
from bisect import bisect_right
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Iterator, NamedTuple

from segments import Extras, Log

RECEIPTS = 1 << 56
MARKERS = 2 << 56
SLOT_BITS = 16
EPOCH_BITS = 20
LATE_SECONDS = 10  # far beyond the 3 s for which a client waits
_BATCH_LINE = re.compile(rb"^(\d+) (sent|told) (\d+) ?(.*)\n", re.MULTILINE)


class Row(NamedTuple):
    """None is no row. One that is to stay as expected is only read."""

    key: int
    expected: int | None
    new: int | None


@dataclass(slots=True)
class Sent:
    """A transfer or a fence, as it left for the store, and the answer."""

    id: str
    intent: tuple[int, ...]  # from, to, amount; in a fence: what its slot had reached, a turn, 0
    rows: tuple[Row, ...]  # of accounts and holds
    logged: tuple[int, ...] | None  # the intent of that id on the log's disks
    disks: int  # how many log nodes had written it before it left
    floor: int  # the highest version that its process had been told by then
    slot: tuple[int, str, str]  # key, expected and new text of the receipt
    chained: bool  # one of its writes expects what an earlier transaction of its batch writes
    sent_at: float
    status: str = "UNKNOWN"
    version: int = 0
    told_at: float = 0  # with the rest of its batch
    heard_at: float = 0  # by itself
    heard_by: str = ""  # the node
    extras: Extras = Extras()  # by its receipt
    logged_extras: Extras = Extras()
    payment: tuple[str, ...] = ()  # the arguments of the ledger's function, in place of `rows`

    @property
    def moved(self) -> int:
        if self.extras.further:
            return sum(change for change in self.legs.values() if change > 0)
        return self.intent[2] + self.extras.fee

    @property
    def legs(self) -> dict[int, int]:
        """By how much it must change each account."""
        (source, target, amount), (collector, fee, _, further) = self.intent, self.extras
        legs = {source: -amount - fee, target: amount}
        if fee:
            legs[collector] = legs.get(collector, 0) + fee
        for account, change in further:
            legs[account] = legs.get(account, 0) + change
            legs[source] -= change
        return legs

    @property
    def sequence(self) -> int:
        return int(self.id.rpartition("-")[2])


class Acknowledgement(NamedTuple):
    """Of any commit: a transfer, a fence or a marker."""

    version: int
    told_at: float
    heartbeat: str  # the text that it wrote, if it is one
    is_ping: bool  # a marker that a node wrote only to see whether the store answers
    node: str
    heard_at: float = 0


class Read(NamedTuple):
    at: float
    node: str
    call: str
    copy: str
    result: str
    after: int
    version: int
    start: int
    end: int
    odd_pages: int  # pages that came at another version than the one asked for
    accounts: int
    weighted_sum: int


class Total(NamedTuple):
    asked_at: float
    told_at: float
    copy: str  # "null" if the store chose one
    accounts: int
    sum: Decimal


class Batch(NamedTuple):
    sent_at: float
    has_transfers: bool
    told_at: float = 0
    committed: bool = False  # some of it


class LateAnswer(NamedTuple):
    """A batch whose client heard of it only long after. Times are seconds since the epoch."""

    sent_at: float
    told_at: float
    transfers: list[Sent]


@dataclass
class Record:
    transfers: list[Sent] = field(default_factory=list)
    fences: list[Sent] = field(default_factory=list)
    acknowledged: list[Acknowledgement] = field(default_factory=list)
    applied: list[str] = field(default_factory=list)  # unread, as few runs need them
    reads: list[Read] = field(default_factory=list)
    totals: list[Total] = field(default_factory=list)
    loose_links: list[str] = field(default_factory=list)  # chained writes that follow no other
    late_answers: list[LateAnswer] = field(default_factory=list)


class Disks:
    """Which bytes of each stream each log node had written, as far as one process has seen."""

    def __init__(self, log: Log) -> None:
        self.log = log
        self.taken: dict[str, int] = {}
        self.spans: dict[int, dict[str, list[list[int]]]] = {}

    def grew(self, file: str, length: int) -> None:
        pieces = self.log.pieces.get(file, [])
        taken = self.taken.get(file, 0)
        self.taken[file] = max(taken, bisect_right(pieces, length, key=lambda p: p.file_length))
        node = file.split(".")[0]
        for piece in pieces[taken : self.taken[file]]:
            spans = self.spans.setdefault(piece.stream, {}).setdefault(node, [])
            if spans and spans[-1][0] <= piece.start <= spans[-1][1]:
                spans[-1][1] = max(spans[-1][1], piece.end)
            else:
                spans.append([piece.start, piece.end])

    def holders(self, stream: int, end: int) -> int:
        count = 0
        for spans in self.spans.get(stream, {}).values():
            for low, high in spans:
                if low < end <= high:
                    count += 1
                    break
        return count


def transfer_id(stream: int, sequence: int) -> str:
    return f"w{stream >> EPOCH_BITS}-{stream % (1 << EPOCH_BITS)}-{sequence}"


def named_by(slot: int, receipt: str) -> str | None:
    """The transfer whose receipt this is. A fence names none."""
    sequence, *intent = receipt.split()
    is_transfer = len(intent) > 3 or (len(intent) == 3 and intent[2] != "0")
    return transfer_id(slot % RECEIPTS >> SLOT_BITS, int(sequence)) if is_transfer else None


def _row(key: str, expected: str, new: str) -> Row:
    return Row(int(key), int(expected) if expected else None, int(new) if new else None)


def _extras(words: list[str]) -> Extras:
    """What a receipt has after its amount."""
    numbers = [*map(int, words)]
    if len(words) > 1 and words[1][0] in "+-":
        return Extras(further=tuple(zip(numbers[::2], numbers[1::2], strict=True)))
    return Extras(back=numbers[0]) if len(words) == 1 else Extras(*numbers)


def _is_chained(text: str) -> bool:
    return text.startswith("+") or ",+" in text


def _transaction(text: str, disks: Disks, floor: int, at: float) -> Sent | str:
    """The last write is the receipt, "SEQUENCE FROM TO AMOUNT", in a slot of its stream.

    Of a marker only its text is kept, and only if it is a heartbeat. A hold that is inserted and
    deleted before the load has no receipt, and counts as a marker.
    """
    *rows, key, before, receipt = text.split(",")
    if int(key) < RECEIPTS or (int(key) >= MARKERS and not rows):
        return receipt if int(key) == MARKERS else ""
    stream = (int(key) - RECEIPTS) >> SLOT_BITS
    sequence, *intent = map(int, words := receipt.split("%20"))
    payment = (rows[0][1:], *rows[1:]) if text.startswith("=") else ()
    intents = disks.log.intents.get(stream, [])
    logged = intents[sequence] if sequence < len(intents) else None
    return Sent(
        transfer_id(stream, sequence),
        tuple(intent[:3]),
        () if payment else tuple(map(_row, rows[::3], rows[1::3], rows[2::3])),
        logged[:3] if logged else None,
        disks.holders(stream, logged.end) if logged else 0,
        floor,
        (int(key), before, receipt),
        _is_chained(text),
        at,
        extras=_extras(words[4:]),
        logged_extras=logged.extras if logged else Extras(),
        payment=payment,
    )


def _loose_links(batch: list[str]) -> Iterator[str]:
    """A link follows the latest write to its row, or the one before: a batch has one rival."""
    last_two: dict[int, tuple[str, ...]] = {}
    for text in batch:
        words = text.split(",")
        for key, expected, value in zip(words[::3], words[1::3], words[2::3]):
            earlier = last_two.get(int(key), ())
            if key.startswith("+") and expected not in earlier:
                yield f"a chained write expects neither of the last two writes to its row: {text}"
            if value != expected:
                last_two[int(key)] = (*earlier[-1:], value)


def _transfers_and_fences(batch: list[Sent | str]) -> list[Sent]:
    return [sent for sent in batch if isinstance(sent, Sent)]


def _read_life(file: Path, log: Log, record: Record) -> None:
    node = file.name.split(".")[0]
    disks = Disks(log)
    waiting: dict[str, list[Sent | str]] = {}
    sent_at: dict[str, float] = {}
    floor = 0
    # What follows the last line end was cut short by a kill, before the call went on.
    for line in file.read_text("latin-1").split("\n")[:-1]:
        millis, event, name, *words = line.split(" ")
        if event == "disk":
            disks.grew(name, int(words[0]))
        elif event == "sent":
            sent_at[name] = int(millis) / 1000
            waiting[name] = [_transaction(word, disks, floor, sent_at[name]) for word in words]
            if any(map(_is_chained, words)):
                record.loose_links += _loose_links(words)
            for sent in _transfers_and_fences(waiting[name]):
                (record.transfers if sent.rows or sent.payment else record.fences).append(sent)
        elif event == "told":
            left, now = sent_at.pop(name), int(millis) / 1000
            if now - left > LATE_SECONDS:
                late = _transfers_and_fences(waiting[name])
                record.late_answers.append(LateAnswer(left, now, late))
            for asked, answer in zip(waiting.pop(name), words, strict=True):
                status, version, heard_millis = answer.split(":")
                heard = max(left, int(heard_millis) / 1000)
                if status == "COMMITTED_BY" and int(version):  # a bound is no position
                    status, version = "COMMITTED", "0"
                if isinstance(asked, Sent):
                    asked.status, asked.version, asked.told_at = status, int(version), now
                    asked.heard_at, asked.heard_by = heard, node
                if status == "COMMITTED":
                    heartbeat = asked if isinstance(asked, str) else ""
                    commit = Acknowledgement(int(version), now, heartbeat, asked == "", node, heard)
                    record.acknowledged.append(commit)
                    floor = max(floor, int(version))
        elif event == "total":
            times = int(words[0]) / 1000, int(millis) / 1000
            record.totals.append(Total(*times, name, int(words[1]), Decimal(words[2])))
        elif event == "applied":
            record.applied += words
        else:
            numbers = map(int, words[1:])
            record.reads.append(Read(int(millis) / 1000, node, event, name, words[0], *numbers))


def batches_so_far(file: Path) -> list[Batch]:
    """Of a process that may still be running."""
    batches = {}
    for millis, event, name, words in _BATCH_LINE.findall(file.read_bytes()):
        if event == b"sent":
            # A fence or a marker is one write of three words.
            batches[name] = Batch(int(millis) / 1000, words.partition(b" ")[0].count(b",") > 2)
        else:
            told = {"told_at": int(millis) / 1000, "committed": b"COMMITTED:" in words}
            batches[name] = batches[name]._replace(**told)
    return [*batches.values()]


def read_record(folder: Path, log: Log) -> Record:
    record = Record()
    for file in sorted(folder.glob("*.calls")):
        _read_life(file, log, record)
    return record
