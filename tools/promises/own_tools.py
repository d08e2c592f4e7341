"""Reads a real store's balances with its own client, so that no adapter stands in between."""

import subprocess

COMMAND_SECONDS = 20
ETCD_ACCOUNTS = "ledgerwatch/account/"


def _output(*command: str) -> str:
    return subprocess.run(
        command, check=True, capture_output=True, text=True, timeout=COMMAND_SECONDS
    ).stdout


def _etcd(address: str) -> list[str]:
    words = _output(
        "etcdctl", f"--endpoints={address}", "get", "--consistency=s", "--prefix", ETCD_ACCOUNTS
    ).split()
    rows = zip(words[::2], words[1::2])
    return [f"{int(key.removeprefix(ETCD_ACCOUNTS))},{balance}" for key, balance in rows]


def _postgresql(address: str) -> list[str]:
    query = "SELECT id, balance FROM ledgerwatch.account ORDER BY id"
    url = f"postgresql://postgres@{address}/postgres"
    return _output("psql", "-XAtq", "-F,", url, "-c", query).split()


def balances(kind: str, address: str) -> list[str]:
    """A line "ACCOUNT,BALANCE" for each account of that member; none if it does not answer."""
    try:
        return {"etcd": _etcd, "postgresql": _postgresql}[kind](address)
    except subprocess.SubprocessError:
        return []
