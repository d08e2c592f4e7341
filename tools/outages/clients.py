"""Clients that write to one member with the store's own tools.

Each is a generator that yields whenever a write has been acknowledged. It raises OSError when it
loses its connection or its patience, and is then started again.
"""

import getpass
import http.client
import select
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

PACE_SECONDS = 0.05
PATIENCE_SECONDS = 1.0
ACKNOWLEDGED = "acknowledged"
TABLE = "CREATE DATABASE outside; CREATE TABLE outside.pulse (id CHAR(36) PRIMARY KEY)"

_programs: set[subprocess.Popen[bytes]] = set()


def stop() -> None:
    for program in list(_programs):
        program.kill()


def _with_login(member: Any, *words: str) -> list[str]:
    login = Path(member["data_dir"]).with_name("login") / "env"
    return ["sh", "-c", '. "$0"; exec "$@"', str(login), *words]


def _talk(command: list[str], request: str, patience: float) -> Iterator[None]:
    """The program answers each request with one line."""
    pipe, nowhere = subprocess.PIPE, subprocess.DEVNULL
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=nowhere, bufsize=0) as program:
        _programs.add(program)
        assert program.stdin and program.stdout
        try:
            while True:
                program.stdin.write(request.encode())
                if not select.select([program.stdout], [], [], patience)[0]:
                    raise TimeoutError
                answer = program.stdout.readline().decode()
                if not answer:
                    raise ConnectionError
                if ACKNOWLEDGED in answer:
                    yield
                time.sleep(PACE_SECONDS if request else 0)
        finally:
            program.kill()
            _programs.remove(program)


def postgresql(member: Any) -> Iterator[None]:
    url = f"postgresql://postgres@{member['address']}/postgres"
    request = f"""CREATE SCHEMA IF NOT EXISTS outside
        \\; CREATE TABLE IF NOT EXISTS outside.pulse ()
        \\; INSERT INTO outside.pulse DEFAULT VALUES;
        \\if :ERROR \\echo refused \\else \\echo {ACKNOWLEDGED} \\endif
        """
    return _talk(_with_login(member, "psql", "-XAtq", url), request, PATIENCE_SECONDS)


def mariadb(member: Any) -> Iterator[None]:
    login = f"--socket={member['data_dir']}/data/server.sock", f"--user={getpass.getuser()}"
    command = _with_login(member, "mariadb", "--no-defaults", "-NBn", *login)
    if member["name"] == "member-1" and not Path(member["data_dir"], "data/outside").exists():
        subprocess.run([*command, "-e", TABLE], capture_output=True)
    request = f"INSERT INTO outside.pulse VALUES (UUID()); SELECT '{ACKNOWLEDGED}';\n"
    return _talk(command, request, PATIENCE_SECONDS)


def mysql(member: Any) -> Iterator[None]:
    """Its replicas have super_read_only, so they refuse even this login."""
    host, port = member["address"].split(":")
    login = f"--host={host}", f"--port={port}", "--user=admin"
    command = _with_login(member, "mysql", "--no-defaults", "-NBn", "--force", *login)
    if member["name"] == "member-1" and not Path(member["data_dir"], "data/outside").exists():
        subprocess.run([*command, "-e", TABLE], capture_output=True)
    request = f"""INSERT INTO outside.pulse VALUES (UUID());
        SELECT IF(ROW_COUNT() = 1, '{ACKNOWLEDGED}', 'refused');
        """
    return _talk(command, request, PATIENCE_SECONDS)


def etcd(member: Any) -> Iterator[None]:
    names = _with_login(member, "printenv", "ETCDCTL_CACERT", "ETCDCTL_CERT", "ETCDCTL_KEY")
    files = subprocess.run(names, capture_output=True, text=True).stdout.splitlines()
    if not files:
        raise FileNotFoundError("the cluster's key")
    keys = ssl.create_default_context(cafile=files[0])
    keys.load_cert_chain(*files[1:])
    # etcd drops a write that it passed to a lost leader, and says so only after seven seconds.
    connection = http.client.HTTPSConnection(member["address"], timeout=0.4, context=keys)
    while True:
        try:
            connection.request("POST", "/v3/kv/put", '{"key": "b3V0c2lkZQ=="}')
            if b'"revision"' in connection.getresponse().read():
                yield
        except (TimeoutError, http.client.HTTPException):
            connection.close()
        time.sleep(PACE_SECONDS)


def mongodb(member: Any) -> Iterator[None]:
    options = "directConnection=true&heartbeatFrequencyMS=500&retryWrites=false&w=majority"
    script = f"""load(process.env.MONGOSH_LOGIN);
        for (const pulse = db.getSiblingDB('outside').pulse; ; sleep({PACE_SECONDS * 1000})) {{
          try {{ pulse.insertOne({{}}); print('{ACKNOWLEDGED}'); }} catch {{ print('refused'); }}
        }}"""
    url = f"mongodb://{member['address']}/?{options}"
    return _talk(_with_login(member, "mongosh", "--quiet", url, "--eval", script), "", 60)


def _java(source: str, libraries: str, *arguments: str) -> Iterator[None]:
    java = "java", "-XX:TieredStopAtLevel=1", "-cp", libraries
    return _talk([*java, str(Path(__file__).with_name(source)), *arguments, ACKNOWLEDGED], "", 60)


def reference(node: Any) -> Iterator[None]:
    """Its only client is its Java library, which finds the leader by itself."""
    return _java("Outsider.java", "cli/target/lib/*", str(Path(node["data_dir"]).parents[1]))


def sharded_mongodb(routers: list[Any]) -> Iterator[None]:
    """One client writes through all routers, with the driver that the adapter uses."""
    login = Path(routers[0]["data_dir"]).with_name("login")
    addresses = ",".join(router["address"] for router in routers)
    libraries = "cli/target/lib/adapters/mongodb.jar:cli/target/lib/*"
    return _java("ShardClient.java", libraries, str(login), addresses)


Client = Callable[[], Iterator[None]]
_OF_KIND: dict[str, Callable[[Any], Iterator[None]]] = {
    client.__name__: client for client in (postgresql, mariadb, mysql, etcd, mongodb, reference)
}


def of_run(kind: str, nodes: list[Any]) -> list[Client]:
    """The clients that write to a run's store, given the entries of its nodes.json."""
    if routers := [node for node in nodes if node["name"].startswith("router-")]:
        return [partial(sharded_mongodb, routers)]
    return [
        partial(_OF_KIND[kind], node)
        for node in nodes
        if node["name"].startswith("member-") or node["name"] == "commit-1"
    ]
