"""Runs Patroni so that its server stays a part of the member, and ends with it.

Patroni orphans the server on purpose. This process adopts it, so a fault that is sent to the
member's descendants reaches it. When Patroni or the member's script ends, it ends the rest.
On SIGINT it first lets Patroni shut the server down in good order.

Arguments: the script's process id, Patroni, its configuration, the member's folder, and that of
the server's programs.
"""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
import sys
import time

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
SECONDS_TO_QUIT = 0.5
WAKING = {signal.SIGCHLD, signal.SIGCONT, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM}


def shared(path):
    """Patroni passes no descriptor on, so its children reach a folder through ours."""
    return path.replace("/proc/self/", f"/proc/{os.getpid()}/", 1)


def children():
    """Those that have not ended."""
    with open(f"/proc/self/task/{os.getpid()}/children", encoding="ascii") as listed:
        pids = [int(pid) for pid in listed.read().split()]
    return [pid for pid in pids if os.waitpid(pid, os.WNOHANG)[0] == 0]


def end_all():
    """A server that can still quit by itself frees its shared memory."""
    deadline = time.monotonic() + SECONDS_TO_QUIT
    with contextlib.suppress(ChildProcessError):
        while True:
            for pid in children():
                os.kill(pid, signal.SIGQUIT if time.monotonic() < deadline else signal.SIGKILL)
                os.kill(pid, signal.SIGCONT)
            os.waitpid(-1, os.WNOHANG)
            time.sleep(0.01)


def unblock():
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, WAKING)


def main(script, program, configuration, home, tools):
    # Whatever kills the script's group, or the holders of its descriptors, must leave this to act.
    os.setsid()
    os.closerange(9, 10)
    signal.pthread_sigmask(signal.SIG_BLOCK, WAKING)
    prctl = ctypes.CDLL(None).prctl
    prctl(PR_SET_CHILD_SUBREAPER, 1)
    prctl(PR_SET_PDEATHSIG, int(signal.SIGCONT))  # It may be paused at that time.
    os.environ["PATRONI_POSTGRESQL_DATA_DIR"] = shared(f"{home}/data")
    os.environ["PATRONI_POSTGRESQL_PGPASS"] = shared(f"{home}/pgpass")
    os.environ["PATRONI_POSTGRESQL_BIN_DIR"] = shared(tools)
    # The key for etcd stays off the disk.
    pem = os.memfd_create("pem")
    os.write(pem, os.environ.pop("LEDGERWATCH_PEM").encode())
    with open(configuration, encoding="utf-8") as text:
        etcd = "ETCD3" if "etcd3" in json.load(text) else "ETCD"
    for name in ("CACERT", "CERT", "KEY"):
        os.environ[f"PATRONI_{etcd}_{name}"] = shared(f"/proc/self/fd/{pem}")
    patroni = subprocess.Popen([program, shared(configuration)], preexec_fn=unblock)
    try:
        while os.getppid() == int(script) and patroni.pid in children():
            woken_by = signal.sigwait(WAKING)
            if woken_by in (signal.SIGQUIT, signal.SIGTERM):
                break
            if woken_by == signal.SIGINT:
                os.kill(patroni.pid, signal.SIGTERM)
    finally:
        end_all()


if __name__ == "__main__":
    main(*sys.argv[1:])
