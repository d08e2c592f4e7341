"""Servers that the check runs itself, as a user would."""

import os
import shutil
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, Iterator

from own_tools import etcdctl, own_psql

START_SECONDS = 150
EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
LOGIN = {"LEDGERWATCH_STORE_USER": "tenant", "LEDGERWATCH_STORE_PASSWORD": "trusted"}
PORT_BLOCKS = range(10_240, 16_000, 64)


def free_addresses(running: ExitStack, count: int) -> list[str]:
    """As `Ports` in the api's kit: a block belongs to whoever listens on its first port."""
    for first in PORT_BLOCKS:
        ports = range(first + 1, first + 1 + count)
        with suppress(OSError):
            running.enter_context(socket.create_server(("127.0.0.1", first)))
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return [f"127.0.0.1:{port}" for port in ports]
    raise OSError(f"no block of ports is free in {PORT_BLOCKS}")


def start(running: ExitStack, log: Path, *words: str) -> subprocess.Popen[bytes]:
    with log.open("w") as out:
        process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    running.enter_context(process)
    running.callback(process.kill)
    return process


def await_words(log: Path, words: str) -> None:
    """By its own log, as whatever answers on that port may be somebody else's."""
    deadline = time.monotonic() + START_SECONDS
    while words not in log.read_text():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a server did not start; see {log}")
        time.sleep(0.1)


@contextmanager
def mirrored(folder: Path) -> Iterator[dict[str, Any]]:
    """An etcd "source", and a "mirror" that make-mirror feeds, each like an entry of nodes.json."""
    (folder / "login").mkdir(parents=True)
    (folder / "login/env").touch()
    nodes = {}
    with ExitStack() as running:
        addresses = iter(free_addresses(running, 4))
        for name in "source", "mirror":
            address, peer = next(addresses), f"http://{next(addresses)}"
            data, log = folder / name, folder / f"{name}.log"
            flags = [f"--name={name}", f"--data-dir={data}", f"--initial-cluster={name}={peer}"]
            flags += [f"--{what}-client-urls=http://{address}" for what in ("listen", "advertise")]
            flags += [f"--{what}-peer-urls={peer}" for what in ("listen", "initial-advertise")]
            start(running, log, "etcd", *flags)
            await_words(log, "ready to serve client requests")
            nodes[name] = {"address": address, "data_dir": str(data), "side": "", "role": ""}
            etcdctl(nodes[name], "endpoint", "health")
        source, mirror = (node["address"] for node in nodes.values())
        words = f"--endpoints={source}", "make-mirror", "--prefix=ledgerwatch/"
        words += "--dest-prefix=ledgerwatch/", mirror
        start(running, folder / "make-mirror.log", "etcdctl", *words)
        yield nodes


def _as_owner(program: str, *words: str) -> None:
    """PostgreSQL does not run as root."""
    folders = Path("/usr/lib/postgresql").glob("*/bin")
    path = os.pathsep.join([os.environ["PATH"], *map(str, folders)])
    user = "nobody" if os.getuid() == 0 else None
    command = [shutil.which(program, path=path) or program, *words]
    subprocess.run(command, user=user, cwd="/", check=True, stdout=subprocess.DEVNULL)


def pg_ctl(server: Any, verb: str) -> None:
    """A server is stopped as in a crash."""
    data, port = server["data_dir"], server["address"].partition(":")[2]
    options = f"-c port={port} -c listen_addresses=127.0.0.1 -c unix_socket_directories="
    _as_owner("pg_ctl", verb, "-D", data, "-mimmediate", "-l", f"{data}.log", "-o", options)


@contextmanager
def postgresql_pair() -> Iterator[dict[str, Any]]:
    """A "source" and its "standby", with a login that may only make a schema."""
    with ExitStack() as running:
        folder = Path(running.enter_context(tempfile.TemporaryDirectory()))
        if os.getuid() == 0:
            shutil.chown(folder, "nobody")
        nodes = {
            name: {"address": address, "data_dir": str(folder / name), "side": "", "role": ""}
            for name, address in zip(("source", "standby"), free_addresses(running, 2))
        }
        source, standby = nodes.values()
        _as_owner("initdb", "-Upostgres", "-Atrust", "--no-sync", source["data_dir"])
        pg_ctl(source, "start")
        running.callback(pg_ctl, source, "stop")
        own_psql(source, "CREATE ROLE tenant LOGIN; GRANT CREATE ON DATABASE postgres TO tenant")
        url = f"postgresql://postgres@{source['address']}"
        _as_owner("pg_basebackup", "-d", url, "-R", "-cfast", "-N", "-D", standby["data_dir"])
        pg_ctl(standby, "start")
        running.callback(pg_ctl, standby, "stop")
        yield nodes


@contextmanager
def kafka_pipeline(folder: Path) -> Iterator[dict[str, Any]]:
    """The example's PostgreSQL, Debezium and broker. Where it would make a run, it only waits."""
    scripts = folder / "examples/followers"
    shutil.copytree(EXAMPLES / "followers", scripts)
    waiter, log = folder / "ledgerwatch", folder / "pipeline.log"
    waiter.write_text('#!/bin/sh\necho "$WORK" >"$0.work"; echo it is up; exec sleep infinity\n')
    waiter.chmod(0o755)
    with ExitStack() as running:
        addresses = free_addresses(running, 4)
        ports = "PORTS=" + " ".join(address.partition(":")[2] for address in addresses)
        script = start(running, log, "env", ports, "sh", str(scripts / "kafka.sh"), "/dev/null")
        running.callback(script.wait)
        running.callback(script.terminate)
        await_words(log, "it is up")
        work = (folder / "ledgerwatch.work").read_text().strip()
        fault = "env", ports, f"WORK={work}", "PIPELINE=up", "sh", str(scripts / "kafka.sh")
        node = {"address": addresses[0], "broker": addresses[1], "side": "", "role": ""}
        yield {"pipeline": node | {"data_dir": work, "command": fault}}
