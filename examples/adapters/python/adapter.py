"""A Ledgerwatch adapter for one SQLite file, with the standard library alone.

SQLite cannot read the past, so the table keeps every value that a row has had.
"""

import json
import os
import sqlite3
import sys
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE change (key INTEGER, position INTEGER, before TEXT, after TEXT,
                     PRIMARY KEY (key, position)) WITHOUT ROWID;
CREATE INDEX by_position ON change (position);
"""
LATEST = 2**63 - 1
PAGE_POSITIONS = 1000


class Failure(Exception):
    """Its arguments are one of the protocol's errors, and a message."""


def path(store):
    return os.path.join(store["endpoints"][0], store["prefix"] + ".sqlite")


def hello(request):
    return {"protocol": 1}


def describe(request):
    return {
        "copies": [{"name": "primary", "history": "own", "old_reads": True}],
        "promises": ["same-positions", "position-in-reply", "fresh-reads"],
        "state": True,
    }


def state(request):
    """No server runs, every commit is synced, and the history is never replaced."""
    return {"life": "file", "tail": "file", "history": "file"}


def claim(request):
    file = path(request["store"])
    try:
        open(file, "x").close()  # Of two runs that claim at once, one fails here.
    except OSError as error:
        raise Failure("bad-plan", f"{error}; `ledgerwatch clean` removes an earlier run's file")
    with closing(sqlite3.connect(file)) as db:
        db.executescript(SCHEMA)
    return {"warnings": ["this store keeps all of its history"]}


def remove(request):
    for suffix in ("", "-wal", "-shm"):
        if os.path.exists(path(request["store"]) + suffix):
            os.remove(path(request["store"]) + suffix)
    return {}


def top(db):
    return db.execute("SELECT coalesce(max(position), 0) FROM change").fetchone()[0]


def require_reached(db, position):
    if position > top(db):
        raise Failure("not-yet", f"it has not reached position {position}")


def value(db, key, position=LATEST):
    query = "SELECT after FROM change WHERE key = ? AND position <= ? ORDER BY position DESC"
    return next(db.execute(query + " LIMIT 1", (key, position)), [None])[0]


def append(db, writes):
    """Writes (key, before, after) triples as one commit, and returns its position."""
    position = top(db) + 1
    db.executemany(
        "INSERT INTO change VALUES (?, ?, ?, ?)", [(k, position, b, a) for k, b, a in writes]
    )
    return position


def latest(db, request):
    return {"values": [value(db, key) for key in request["keys"]]}


def commit(db, request):
    writes = list(zip(request["keys"], request["expected"], request["values"]))
    outcomes, positions, start = [], [], 0
    for end in request["ends"]:
        holds = all(value(db, key) == expected for key, expected, _ in writes[start:end])
        outcomes.append("committed" if holds else "refused")
        positions.append(append(db, writes[start:end]) if holds else 0)
        start = end
    return {"outcomes": outcomes, "positions": positions}


def fill(db, request):
    keys = range(request["from"], request["to"])
    append(db, [(key, None, request["value"]) for key in keys if value(db, key) is None])
    return {}


def newest(db, request):
    return {"position": top(db)}


def read(db, request):
    require_reached(db, request["position"])
    return {"values": [value(db, key, request["position"]) for key in request["keys"]]}


def scan(db, request):
    require_reached(db, request["position"])
    rows = db.execute(
        "SELECT key, after, max(position) FROM change"
        " WHERE key >= :from AND key < :to AND position <= :position"
        " GROUP BY key ORDER BY key LIMIT :limit",
        request,
    ).fetchall()
    return {**columns(rows, "keys", "values"), "more": len(rows) == request["limit"]}


def changes(db, request):
    require_reached(db, request["through"])
    through = min(request["through"], request["after"] + PAGE_POSITIONS)
    rows = db.execute(
        "SELECT position, key, before, after FROM change INDEXED BY by_position"
        " WHERE position > ? AND position <= ? AND key >= ? AND key < ? ORDER BY position",
        (request["after"], through, request["from"], request["to"]),
    ).fetchall()
    return {**columns(rows, "positions", "keys", "before", "after"), "through": through}


def columns(rows, *names):
    return {name: [row[i] for row in rows] for i, name in enumerate(names)}


def in_transaction(call, begin):
    def run(request):
        if not os.path.exists(path(request["store"])):
            raise Failure("no-tables", "no run has made the file")
        with closing(sqlite3.connect(path(request["store"]), timeout=2)) as db:
            db.execute(begin)
            reply = call(db, request)
            db.commit()  # Before the reply: "committed" must be true when it is sent.
            return reply

    return run


CALLS = {call.__name__: call for call in (hello, describe, state, claim, remove)}
CALLS |= {call.__name__: in_transaction(call, "BEGIN IMMEDIATE") for call in (commit, fill)}
CALLS |= {c.__name__: in_transaction(c, "BEGIN") for c in (latest, newest, read, scan, changes)}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"  # Keeps connections open.
    disable_nagle_algorithm = True  # Or each reply waits 40 ms.

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        call = CALLS.get(self.path.removeprefix("/v1/"))
        if self.headers["Authorization"] != "Bearer " + os.environ["LEDGERWATCH_ADAPTER_TOKEN"]:
            return self.send_error(401)
        if call is None:
            return self.send_error(404)
        try:
            reply = call(request)
        except Failure as failure:
            reply = {"error": failure.args[0], "message": failure.args[1]}
        except sqlite3.Error as error:
            reply = {"error": "unavailable", "message": str(error)}
        body = json.dumps({**reply, "id": request["id"]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *line):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 128


if __name__ == "__main__":
    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(server.server_port, flush=True)
    sys.stdin.read()  # Returns when Ledgerwatch ends, even if it is killed.
