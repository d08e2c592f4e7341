"""Reads the log nodes' segments, as "Segment format" in docs/intent-log.md describes them."""

import struct
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import Iterator, NamedTuple

FORMAT = 3
STINT_FOLLOWS = 8
PIECE, SEAL, CLOSURE, WIPED, COPY_LOST = 0, 1, 2, 4, 5
NUMBERS_AFTER_TAG = {SEAL: 1, WIPED: 1, COPY_LOST: 2}


class Piece(NamedTuple):
    """Bytes of a stream, which a segment holds once it is `file_length` long."""

    file_length: int
    stream: int
    start: int
    end: int


class Extras(NamedTuple):
    fee_account: int = 0
    fee: int = 0
    back: int = 0  # in a repeat, the distance to its original
    further: tuple[tuple[int, int], ...] = ()  # each further leg's account and change


class Intent(NamedTuple):
    source: int
    target: int
    amount: int
    extras: Extras
    end: int  # the offset in its stream just after it


@dataclass
class Log:
    """All that any log node's disk ever held."""

    pieces: dict[str, list[Piece]] = field(default_factory=dict)  # by file name
    intents: dict[int, list[Intent]] = field(default_factory=dict)  # by stream, then sequence
    forks: list[str] = field(default_factory=list)  # where two disks differ on a stream's bytes


class Numbers:
    """Numbers of seven bits a byte, lowest first."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def more(self) -> bool:
        return self.at < len(self.data)

    def next(self) -> int:
        number = shift = 0
        while True:
            byte = self.data[self.at]
            self.at += 1
            number |= (byte & 0x7F) << shift
            if byte < 0x80:
                return number
            shift += 7

    def signed(self) -> int:
        half, is_negative = divmod(self.next(), 2)
        return -half - 1 if is_negative else half

    def skip(self, count: int) -> None:
        for _ in range(count):
            self.next()

    def take(self, length: int) -> bytes:
        self.at += length
        return self.data[self.at - length : self.at]


def _crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc


_CRC_TABLE = [_crc_of_byte(byte) for byte in range(256)]


@lru_cache(maxsize=1 << 14)  # The doctored runs read the same frames again and again.
def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = _CRC_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def _frames(data: bytes) -> Iterator[tuple[int, bytes]]:
    """Each whole frame's end and body, up to the first bad one."""
    at = 0
    while at + 8 <= len(data):
        crc, length = struct.unpack_from("<II", data, at)
        body = data[at + 8 : at + 8 + length]
        if len(body) < length or crc32c(body) != crc:
            return
        at += 8 + length
        yield at, body


def _intent(numbers: Numbers) -> Intent:
    source, target, amount, extras = numbers.next(), numbers.next(), numbers.next(), Extras()
    if not amount:
        amount, account, fee, back = (numbers.next() for _ in range(4))
        extras = Extras(account if fee else 0, fee, back)
        if not fee and not back:
            extras = Extras(
                further=tuple((numbers.next(), numbers.signed()) for _ in range(account))
            )
    return Intent(source, target, amount, extras, numbers.at)


def _skip_transfer(numbers: Numbers) -> None:
    numbers.skip(2)
    _intent(numbers)
    numbers.skip(4)


def _skip_cursor(numbers: Numbers) -> None:
    numbers.skip(6)  # offset, origin and four counts
    if numbers.next():  # the acknowledged total
        numbers.take(numbers.next())
        numbers.skip(1)
        _skip_transfer(numbers)
        numbers.skip(numbers.next())
    for _ in range(numbers.next()):
        numbers.skip(1)
        _intent(numbers)
    numbers.skip(1)


def _skip_closure(numbers: Numbers) -> None:
    numbers.skip(2)
    for _ in "settlements", "replies":
        for _ in range(numbers.next()):
            _skip_transfer(numbers)
    flags = numbers.next()
    numbers.skip(1)
    if numbers.next():
        _skip_cursor(numbers)
    if flags & STINT_FOLLOWS:
        numbers.skip(3)
        for _ in range(numbers.next()):
            _skip_transfer(numbers)


def _pieces(data: bytes) -> Iterator[tuple[Piece, bytes]]:
    for index, (file_length, body) in enumerate(_frames(data)):
        numbers = Numbers(body)
        if index == 0:
            if numbers.next() != FORMAT:
                raise ValueError(f"a segment is not of format {FORMAT}")
            numbers.skip(1)
        while numbers.more():
            tag = numbers.next()
            if tag == PIECE:
                stream = numbers.next()
                numbers.skip(1)
                if numbers.next():
                    _skip_cursor(numbers)
                start, length = numbers.next(), numbers.next()
                records = numbers.take(length)
                if length:
                    yield Piece(file_length, stream, start, start + length), records
            elif tag == CLOSURE:
                _skip_closure(numbers)
            else:
                numbers.skip(NUMBERS_AFTER_TAG[tag])


def _intents(stream: bytes) -> list[Intent]:
    numbers = Numbers(stream)
    intents = []
    while numbers.more():
        kind = numbers.next() & 7
        if kind == 0:
            intents.append(_intent(numbers))
        elif kind in (1, 4, 6):
            numbers.skip(1)
    return intents


def read_log(folder: Path) -> Log:
    """Joins the pieces of every segment that the recorder kept."""
    log = Log()
    parts: dict[int, set[tuple[int, bytes]]] = {}
    for file in sorted(filter(Path.exists, folder.glob("*.segment"))):
        log.pieces[file.name] = []
        for piece, records in _pieces(file.read_bytes()):
            log.pieces[file.name].append(piece)
            parts.setdefault(piece.stream, set()).add((piece.start, records))
    for stream, pieces in parts.items():
        joined = bytearray()
        for start, records in sorted(pieces):
            if start > len(joined):
                break
            shared = joined[start : start + len(records)]
            if not records.startswith(shared):
                log.forks.append(f"two disks differ on stream {stream} after offset {start}")
                break
            joined += records[len(shared) :]
        log.intents[stream] = _intents(bytes(joined))
    return log
