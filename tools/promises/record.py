"""Reads what the recorder wrote: a file NODE.PID.calls for each life of each process.

Each line is the time in milliseconds, then one of:

    disk FILE LENGTH        the length of a log node's segment, seen before the next batch left
    sent BATCH WRITES...    for each transaction: key,expected,value,key,... with %XX escapes,
                            and + before the key of a chained write
    told BATCH STATUS:VERSION...
    scan|read|changes COPY RESULT AFTER VERSION FROM TO ODD_PAGES ACCOUNTS WEIGHTED_SUM
"""

from bisect import bisect_right
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterator, NamedTuple

from segments import Log

RECEIPTS = 1 << 56
MARKERS = 2 << 56
SLOT_BITS = 16
EPOCH_BITS = 20
LATE_SECONDS = 10  # far beyond the 3 s for which a client waits


@dataclass(slots=True)
class Sent:
    """A transfer or a fence, as it left for the store, and the answer."""

    id: str
    intent: tuple[int, ...]  # from, to, amount; all 0 in a fence
    rows: tuple[int, ...]  # key, expected and new balance of the debit, then of the credit
    logged: tuple[int, ...] | None  # the intent of that id on the log's disks
    disks: int  # how many log nodes had written it before it left
    floor: int  # the highest version that its process had been told by then
    slot: tuple[int, str, str]  # key, expected and new text of the receipt
    chained: bool  # one of its writes expects what an earlier transaction of its batch writes
    status: str = "UNKNOWN"
    version: int = 0


class Read(NamedTuple):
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


class LateAnswer(NamedTuple):
    """A batch whose client heard of it only long after. Times are seconds since the epoch."""

    sent_at: float
    told_at: float
    transfers: list[Sent]


@dataclass
class Record:
    transfers: list[Sent] = field(default_factory=list)
    fences: list[Sent] = field(default_factory=list)
    acknowledged: list[int] = field(default_factory=list)  # versions, the heartbeats' too
    reads: list[Read] = field(default_factory=list)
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


def _transaction(text: str, disks: Disks, floor: int) -> Sent | None:
    """The last write is the receipt, "SEQUENCE FROM TO AMOUNT", in a slot of its stream."""
    *rows, key, before, receipt = text.split(",")
    if int(key) >= MARKERS and not rows:
        return None
    stream = (int(key) - RECEIPTS) >> SLOT_BITS
    sequence, *intent = map(int, receipt.split("%20"))
    intents = disks.log.intents.get(stream, [])
    logged = intents[sequence] if sequence < len(intents) else None
    return Sent(
        f"w{stream >> EPOCH_BITS}-{stream % (1 << EPOCH_BITS)}-{sequence}",
        tuple(intent),
        tuple(map(int, rows)),
        logged[:3] if logged else None,
        disks.holders(stream, logged.end) if logged else 0,
        floor,
        (int(key), before, receipt),
        "+" in text,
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
            last_two[int(key)] = (*earlier[-1:], value)


def _read_life(file: Path, log: Log, record: Record) -> None:
    disks = Disks(log)
    waiting: dict[str, list[Sent | None]] = {}
    sent_at: dict[str, float] = {}
    floor = 0
    # What follows the last line end was cut short by a kill, before the call went on.
    for line in file.read_text("latin-1").split("\n")[:-1]:
        millis, event, name, *words = line.split(" ")
        if event == "disk":
            disks.grew(name, int(words[0]))
        elif event == "sent":
            waiting[name] = [_transaction(word, disks, floor) for word in words]
            sent_at[name] = int(millis) / 1000
            if "+" in line:
                record.loose_links += _loose_links(words)
            for sent in filter(None, waiting[name]):
                (record.transfers if sent.rows else record.fences).append(sent)
        elif event == "told":
            left, now = sent_at.pop(name), int(millis) / 1000
            if now - left > LATE_SECONDS:
                record.late_answers.append(LateAnswer(left, now, [*filter(None, waiting[name])]))
            for asked, answer in zip(waiting.pop(name), words, strict=True):
                status, version = answer.split(":")
                if asked:
                    asked.status, asked.version = status, int(version)
                if status == "COMMITTED":
                    record.acknowledged.append(int(version))
                    floor = max(floor, int(version))
        else:
            node = file.name.split(".")[0]
            record.reads.append(Read(node, event, name, words[0], *map(int, words[1:])))


def last_sent_at(file: Path) -> float:
    """When a process that may still be running last sent a batch; 0 if it never has."""
    before, found, _ = file.read_bytes().rpartition(b" sent ")
    return int(before.rpartition(b"\n")[2]) / 1000 if found else 0


def read_record(folder: Path, log: Log) -> Record:
    record = Record()
    for file in sorted(folder.glob("*.calls")):
        _read_life(file, log, record)
    return record
