"""Reads the members' own logs with the store's own tools, once the run has ended."""

import json
import re
import subprocess
from bisect import bisect_right
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple

import own_servers
from own_tools import COMMAND_SECONDS, beside_server, lsn, waldump_of
from record import named_by

WAL_PAGE, WAL_SEGMENT = 8192, 16 << 20
PAGE_HEADER, FIRST_PAGE_HEADER = 24, 40
ORIGINS = 10_000  # a position on MySQL ends in four digits for its server

_BINLOG = re.compile(
    r"(?:GTID_NEXT= '|\tGTID )([\w-]+[:-](\d+))\b(?!-)"
    r"|`receipt`\n(?:### WHERE\n.*\n.*\n)?### SET\n###   @1=(\d+)\n###   @2='([\d +-]+)'"
)
_WAL_RECORD = re.compile(r"tx: +(\d+), lsn: (\w+/\w+),.*?desc: (\w+)")
_RECEIPT_TUPLE = re.compile(rb"(?=(.{7}\0)(.)(\d+ \d+ \d+ \d[\d +-]*))", re.DOTALL)
_OPLOG_RECEIPTS = """db.getSiblingDB('local').oplog.rs.find({op: {$ne: 'n'}}).toArray()
  .flatMap(entry => entry.o.applyOps ?? [entry]).filter(write => /^receipt/.test(write.o._id))
  .map(write => write.o._id.slice(8) + ',' + write.o.value).join('\\n')"""


class Place(NamedTuple):
    version: int
    label: str


class OwnLog(NamedTuple):
    """The transfers that one member has committed, by id."""

    had: dict[str, Place]  # at any time
    has: list[str]  # at the end


def _binlog(node: Any, folder: str) -> dict[str, Place]:
    files = sorted(Path(node["data_dir"], folder).glob("binlog.0*"))
    words = beside_server(node, "mysqlbinlog"), "--no-defaults", "-v", "--base64-output=decode-rows"
    text = subprocess.check_output([*words, *files], encoding="latin-1") if files else ""
    places, place = {}, Place(0, "")
    for gtid, number, slot, receipt in _BINLOG.findall(text):
        if gtid:
            place = Place(int(number) * ORIGINS, gtid)
        elif name := named_by(int(slot), receipt):
            places[name] = place
    return places


def _of_mysql(node: Any, _: Path) -> OwnLog:
    now = _binlog(node, "data")
    return OwnLog(_binlog(node, "abandoned") | now, [*now])


def _tuples(files: list[Path]) -> Iterator[tuple[int, str]]:
    """pg_waldump prints no rows. A receipt is eight bytes of key, one of length, and its text."""
    body, starts, addresses = bytearray(), [], []
    for file in files:
        data = file.read_bytes()
        first = (int(file.name[8:16], 16) << 32) + int(file.name[16:], 16) * WAL_SEGMENT
        for page in range(0, len(data.rstrip(b"\0")), WAL_PAGE):
            start = page + (PAGE_HEADER if page else FIRST_PAGE_HEADER)
            starts.append(len(body))
            addresses.append(first + start)
            body += data[start : page + WAL_PAGE]
    for found in _RECEIPT_TUPLE.finditer(body):
        length, is_short = divmod(found[2][0] - 2, 2)
        text = found[3][:length].decode()
        if is_short and len(text) == length > 0:
            if name := named_by(int.from_bytes(found[1], "little"), text):
                page = bisect_right(starts, found.start()) - 1
                yield addresses[page] + found.start() - starts[page], name


def wal_records(data: Path, files: list[Path]) -> list[tuple[str, str, str]]:
    """Each record's transaction, LSN and kind. pg_waldump ends with an error where the WAL does."""
    dump = subprocess.run([waldump_of(data), files[0], files[-1]], capture_output=True, text=True)
    records = _WAL_RECORD.findall(dump.stdout)
    if not records:
        raise subprocess.SubprocessError(f"pg_waldump reads nothing of {files}: {dump.stderr}")
    return records


def wal_files(folder: Path, timeline: int) -> list[Path]:
    return sorted(folder.glob(f"{timeline:08X}" + "[0-9A-F]" * 16))


def _timeline(data: Path, files: list[Path]) -> dict[str, Place | None]:
    """None for a transfer that was rolled back. Only its first mention is its own write."""
    records = wal_records(data, files) if files else []
    starts = [lsn(label) for _, label, _ in records]
    commits = {tx: Place(lsn(label), label) for tx, label, kind in records if kind == "COMMIT"}
    places: dict[str, Place | None] = {}
    for address, name in _tuples(files):
        if starts[0] < address < starts[-1]:
            places.setdefault(name, commits.get(records[bisect_right(starts, address) - 1][0]))
    return places


def _committed(places: Iterable[tuple[str, Place | None]]) -> dict[str, Place]:
    return {name: place for name, place in places if place}


def _of_postgresql(node: Any, record: Path) -> OwnLog:
    data = Path(node["data_dir"], "data")
    history = max(data.glob("pg_wal/*.history"), default=None)
    forks = re.findall(r"^(\d+)\t(\S+)", history.read_text(), re.MULTILINE) if history else []
    newest = int(history.stem, 16) if history else 1
    now: dict[str, Place | None] = {}
    for timeline, end in [*forks, (newest, "FFFFFFFF/0")]:
        for name, place in _timeline(data, wal_files(data / "pg_wal", int(timeline))).items():
            now.setdefault(name, place if place and place.version < lsn(end) else None)
    earlier: dict[str, Place | None] = {}
    for timeline in range(newest, 0, -1):
        earlier |= _timeline(data, wal_files(record / f"{node['name']}.wal", timeline))
    return OwnLog(_committed([*earlier.items(), *now.items()]), [*_committed(now.items())])


def _of_mongodb(node: Any, record: Path) -> OwnLog:
    """A rollback leaves no trace in the oplog, but MongoDB's replies have positions."""
    with ExitStack() as running:
        (address,) = own_servers.free_addresses(running, 1)
        log = record / f"{node['name']}.alone.log"
        flags = f"--dbpath={node['data_dir']}", f"--port={address.partition(':')[2]}"
        own_servers.start(running, log, beside_server(node, "mongod"), "--nounixsocket", *flags)
        own_servers.await_words(log, "Waiting for connections")
        words = "mongosh", "--quiet", address, "--eval", _OPLOG_RECEIPTS
        lines = subprocess.check_output(words, text=True, timeout=4 * COMMAND_SECONDS)
    receipts = re.findall(r"^(\d+),([\d +-]+)$", lines, re.MULTILINE)
    return OwnLog({}, [name for slot, text in receipts if (name := named_by(int(slot), text))])


def save(folder: Path, store: str) -> None:
    reader = {"postgresql": _of_postgresql, "mongodb": _of_mongodb}.get(store, _of_mysql)
    nodes = json.loads((folder / "nodes.json").read_text())
    members = [node for node in nodes if node["name"].startswith(("member-", "shard-"))]
    with ThreadPoolExecutor() as pool:
        logs = pool.map(lambda node: (node["name"], reader(node, folder / "record")), members)
        (folder / "record/own-logs.json").write_text(json.dumps(dict(logs)))


def read(folder: Path) -> dict[str, OwnLog]:
    logs = json.loads((folder / "record/own-logs.json").read_text())
    return {
        member: OwnLog({name: Place(*place) for name, place in had.items()}, has)
        for member, (had, has) in logs.items()
    }
