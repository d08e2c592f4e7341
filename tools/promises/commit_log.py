"""Reads and shortens the reference store's commit log: the store's own word on what it holds.

A Ratis segment is a header, then entries, then zeros. An entry is a length, a protobuf message and
a checksum. The data in a message starts with a term, a time, the strikes, four numbers on its
transfers, of which the second is their count, and the versions that it follows and ends with.
"""

from pathlib import Path
from typing import Iterator, NamedTuple

from segments import Numbers

HEADER = b"RaftLog1"
CHECKSUM_BYTES = 4
COMMAND, DATA = 3, 1  # field numbers in protobuf


class Entry(NamedTuple):
    file: Path
    offset: int
    transfers: int
    last_version: int


def _field(message: bytes, wanted: int) -> bytes:
    numbers = Numbers(message)
    while numbers.more():
        number, kind = divmod(numbers.next(), 8)
        value = numbers.next()
        if kind == 2:
            content = numbers.take(value)
            if number == wanted:
                return content
    return b""


def _segments(node: Path) -> list[Path]:
    files = node.glob("raft/*/current/log_*")
    return sorted(files, key=lambda file: int(file.name.rpartition("_")[2].partition("-")[0]))


def entries(node: Path) -> Iterator[Entry]:
    for file in _segments(node):
        numbers = Numbers(file.read_bytes())
        numbers.take(len(HEADER))
        while numbers.more():
            offset, length = numbers.at, numbers.next()
            message = numbers.take(length)
            if not length or len(numbers.take(CHECKSUM_BYTES)) < CHECKSUM_BYTES:
                break
            if data := _field(_field(message, COMMAND), DATA):
                words = Numbers(data)
                words.skip(2)
                for _ in range(words.next()):
                    words.take(words.next())
                words.skip(1)
                transfers = words.next()
                words.skip(3)
                yield Entry(file, offset, transfers, words.next())


def last_version(nodes: list[Path]) -> int:
    """Where the longest log ends, which is the one that the store goes on from."""
    return max((entry.last_version for node in nodes for entry in entries(node)), default=0)


def drop_tail(nodes: list[Path]) -> None:
    """Takes the last entry that has a transfer, and all after it, from the nodes that have it."""
    logs = {node: list(entries(node)) for node in nodes}
    last = max(entry.last_version for log in logs.values() for entry in log if entry.transfers)
    for node, log in logs.items():
        first = next((entry for entry in log if entry.last_version >= last), None)
        if first:
            files = _segments(node)
            for file in files[files.index(first.file) + 1 :]:
                file.unlink()
            index = first.file.name.rpartition("_")[2].partition("-")[0]
            first.file.write_bytes(first.file.read_bytes()[: first.offset])
            first.file.rename(first.file.with_name(f"log_inprogress_{index}"))
