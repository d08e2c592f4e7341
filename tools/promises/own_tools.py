"""Reads and writes a real store with its own client, so that no adapter stands in between."""

import getpass
import json
import re
import subprocess
from pathlib import Path
from typing import Any

COMMAND_SECONDS = 30
ETCD_ACCOUNTS = "ledgerwatch/account/"
MONGO_ROWS = "db.getSiblingDB('ledgerwatch').getCollection('ledgerwatch/rows')"


def _output(member: Any, *words: str, seconds: int = COMMAND_SECONDS) -> str:
    login = Path(member["data_dir"]).with_name("login") / "env"
    command = ["sh", "-c", '. "$0"; exec "$@"', str(login), *words]
    done = subprocess.run(command, capture_output=True, text=True, timeout=seconds)
    if done.returncode:
        raise subprocess.SubprocessError(f"{words} exits {done.returncode}: {done.stderr}")
    return done.stdout


def beside_server(member: Any, program: str) -> str:
    """The tool of the member's own release."""
    server = next(w for w in member["command"] if re.fullmatch(r"\S*(mysql|mariadb|mongo)d", w))
    beside = Path(server).with_name(program)
    return program if server.endswith("mariadbd") else str(beside)


def waldump_of(data: Path) -> Path:
    return Path((data / "postmaster.opts").read_text().split()[0]).with_name("pg_waldump")


def lsn(label: str) -> int:
    high, low = label.split("/")
    return int(high, 16) << 32 | int(low, 16)


def etcdctl(member: Any, *words: str) -> str:
    return _output(member, "etcdctl", f"--endpoints={member['address']}", *words)


def etcd_write(member: Any, verb: str, account: int, *value: str) -> int:
    """Returns the revision."""
    answer = etcdctl(member, verb, "-wjson", f"{ETCD_ACCOUNTS}{account:010}", *value)
    return int(json.loads(answer)["header"]["revision"])


def psql(member: Any, *queries: str, seconds: int = COMMAND_SECONDS) -> list[str]:
    """As the throwaway cluster's superuser."""
    password = Path(member["data_dir"]).with_name("postgresql") / "password"
    script = 'PGPASSWORD=$(cat "$0") exec psql -XAtq -F, -vON_ERROR_STOP=1 "$@"'
    url = f"postgresql://admin@{member['address']}/postgres"
    options = (f"--command={query}" for query in queries)
    return _output(
        member, "sh", "-c", script, str(password), url, *options, seconds=seconds
    ).split()


def own_psql(server: Any, query: str) -> list[str]:
    """As the superuser of a server that the check has started."""
    words = "psql", "-XAtqF,", f"postgresql://postgres@{server['address']}", "-c", query
    return subprocess.check_output(words, text=True, timeout=COMMAND_SECONDS).split()


def postgresql_write(member: Any, statement: str) -> int:
    """Returns the LSN of the commit, as pg_waldump gives it."""
    now = "SELECT pg_current_wal_flush_lsn()"
    file = "SELECT pg_walfile_name(pg_current_wal_flush_lsn())"
    name, start, transaction, end = psql(
        member, file, now, "BEGIN", statement, "SELECT txid_current()", "COMMIT", now
    )
    data = Path(member["data_dir"], "data")
    where = f"--path={data}/pg_wal", f"-t{int(name[:8], 16)}", f"-s{start}", f"-e{end}"
    records = _output(member, str(waldump_of(data)), *where, f"-x{transaction}")
    (label,) = re.findall(r"lsn: (\w+/\w+),.*desc: COMMIT", records)
    return lsn(label)


def mariadb(member: Any, *statements: str) -> list[str]:
    """As the owner of the throwaway cluster, who is its administrator."""
    login = f"--socket={member['data_dir']}/data/server.sock", f"--user={getpass.getuser()}"
    words = "mariadb", "--no-defaults", "-NB", *login, "-e", ";".join(statements)
    return _output(member, *words).replace("\t", ",").split()


def mariadb_write(member: Any, statement: str) -> int:
    """Returns the last part of the GTID."""
    (gtid,) = mariadb(member, statement, "SELECT WSREP_LAST_WRITTEN_GTID()")
    return int(gtid.rpartition("-")[2])


def mongosh(member: Any, script: str, whole_set: bool = False) -> list[str]:
    """Talks to that member alone, or else to whichever is the primary."""
    url = f"mongodb://{member['address']}/?directConnection={str(not whole_set).lower()}"
    script = f"void load(process.env.MONGOSH_LOGIN); {script}"
    return _output(member, "mongosh", "--quiet", url, "--eval", script).split()


def mongodb_write(member: Any, account: int, balance: int) -> int:
    """Returns the cluster time that the oplog has for it."""
    key = f"account/{account:010}"
    seconds, count = mongosh(
        member,
        f"{MONGO_ROWS}.replaceOne({{_id: '{key}'}}, {{value: Long({balance})}});"
        "const at = db.getSiblingDB('local').oplog.rs"
        f".findOne({{op: 'u', 'o2._id': '{key}', 'o.value': {balance}}}).ts;"
        "print(at.getHighBits(), at.getLowBits())",
        whole_set=True,
    )
    return int(seconds) << 32 | int(count)


def _etcd_balances(member: Any) -> list[str]:
    words = etcdctl(member, "get", "--consistency=s", "--prefix", ETCD_ACCOUNTS).split()
    rows = zip(words[::2], words[1::2])
    return [f"{int(key.removeprefix(ETCD_ACCOUNTS))},{balance}" for key, balance in rows]


def _mongodb_balances(member: Any) -> list[str]:
    rows = f"{MONGO_ROWS}.find({{_id: /^account/}}).readPref('nearest').sort({{_id: 1}}).toArray()"
    return mongosh(member, f"print({rows}.map(r => +r._id.slice(8) + ',' + r.value).join(' '))")


def _mysql(member: Any, query: str) -> list[str]:
    login = "-h127.0.0.1", f"-P{member['address'].partition(':')[2]}", "-uadmin"
    words = beside_server(member, "mysql"), "--no-defaults", "-NB", *login, "-e", query
    return _output(member, *words).replace("\t", ",").split()


def balances(kind: str, member: Any, query: str) -> list[str]:
    """A line "ACCOUNT,BALANCE" for each account of that member; none if it does not answer."""
    try:
        if "broker" in member or kind == "sql":
            return own_psql(member, query)
        if kind in ("postgresql", "mysql", "mariadb"):
            lines = (psql if kind == "postgresql" else _mysql)(member, query)
            return [line.removesuffix(".00") for line in lines]
        return (_etcd_balances if kind == "etcd" else _mongodb_balances)(member)
    except subprocess.SubprocessError:
        return []
