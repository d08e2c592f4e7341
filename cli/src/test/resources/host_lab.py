"""Stand-in members on hosts that are network namespaces, for the scenes of host_scenes.py.

It must run as the first process of private network, mount and process namespaces.
"""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

LAB = Path("/run/lab")
PORT = 7000
NOBODY = "setpriv --reuid=nobody --regid=nogroup --clear-groups"

# It greets each caller, has a child and an open file, and notes how many tables it found.
SERVER = r"""
use IO::Socket::IP;
my ($address, $port, $folder) = @ARGV;
my $file;
if ($folder) {
  open(my $found, ">>", "$folder/../found");
  print $found scalar(my @names = glob("$folder/table-*")), "\n";
  close $found;
  open($file, ">>", "$folder/log");
  exec "sleep", "infinity" unless fork;
}
my $listener = $ENV{LISTEN_FDS}
  ? IO::Socket::IP->new_from_fd(3, "r")
  : IO::Socket::IP->new(LocalHost => $address, LocalPort => $port, Listen => 99, ReuseAddr => 1);
$listener or die "cannot listen: $@";
$SIG{PIPE} = "IGNORE";
# SIGUSR1 makes it call the place that the file `manager` names, and keep that call open.
my @calls;
$SIG{USR1} = sub {
  open(my $place, "<", "$folder/../manager");
  push @calls, IO::Socket::IP->new(PeerAddr => scalar <$place>, Blocking => 0);
};
while (1) { my $caller = $listener->accept or next; print $caller "hello\n"; }
"""


def sh(text):
    return subprocess.run(text, shell=True, check=True, text=True, stdout=subprocess.PIPE).stdout


def background(text):
    sh(f"setsid -f {text} </dev/null >>{LAB}/output 2>&1")


def wait_for(what, test):
    deadline = time.monotonic() + 90
    while not test():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.02)


def program(name, text):
    (LAB / "bin" / name).write_text(f"#!/bin/sh\n{text}\n")
    (LAB / "bin" / name).chmod(0o755)


def greets(address, port=PORT, seconds=1):
    try:
        with socket.create_connection((address, port), seconds) as line:
            return bool(line.recv(9))
    except OSError:
        return False


def state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0]
    except OSError:
        return "Z"


def begin():
    assert os.getpid() == 1, "this is no private namespace"
    # The first process reaps orphans, as a host's does.
    scene = os.fork()
    while scene:
        pid, status = os.wait()
        if pid == scene:
            sys.exit(os.waitstatus_to_exitcode(status))
    os.environ["PATH"] = f"{LAB}/bin:{os.environ['PATH']}:/usr/sbin"
    sh(f"mount -t tmpfs lab /run && mkdir -p {LAB}/bin && ip link set lo up")
    sh("ip link add lab up type bridge && ip address add 192.0.2.100/24 dev lab")
    sh("ip address add 2001:db8::100/64 dev lab nodad")
    (LAB / "server.pl").write_text(SERVER)
    program("on", 'n=$1; shift; exec "on-$n" "$@"')
    program("start-member", 'exec "start-$1"')


class Member:
    """A host and its member, which `start` brings up."""

    def __init__(self, number, host=None, wrapper=NOBODY):
        self.number, self.host = number, f"host-{host or number}"
        self.address = f"192.0.2.{number}"
        self.endpoint = f"{self.address}:{PORT}"
        self.disk = LAB / f"disk-{number}"
        self.data = self.disk / "data"
        if not host:
            sh(f"ip netns add {self.host} && ip -n {self.host} link set lo up")
            sh(f"ip link add lab-{number} up master lab type veth peer eth0 netns {self.host}")
            sh(f"ip -n {self.host} link set eth0 up")
        sh(f"ip -n {self.host} address add {self.address}/24 dev eth0")
        sh(f"ip -n {self.host} address add 2001:db8::{number}/64 dev eth0 nodad")
        sh(f"mount --mkdir -t tmpfs -o size=4m lab {self.disk}")
        self.stock()
        self.server = f"perl {LAB}/server.pl {self.address} {PORT} {self.data}"
        program(f"on-{number}", f'exec ip netns exec {self.host} "$@"')
        self.starts_by(f"setsid -f {wrapper} {self.server}")

    def stock(self):
        self.data.mkdir(exist_ok=True)
        for table in range(3):
            (self.data / f"table-{table}").write_text("rows")
        sh(f"chown -R nobody {self.disk}")

    def starts_by(self, text, end=""):
        program(f"start-{self.number}", f"{text} </dev/null >>{LAB}/output 2>&1 {end}")

    def start(self):
        self.run(f"start-member {self.number}")
        wait_for("the member listens", self.answers)
        return self

    def run(self, text):
        return sh(f"on {self.number} {text}")

    def answers(self):
        return greets(self.address)

    def pids(self):
        """Those of every living process on its host."""
        return [
            pid for pid in map(int, sh(f"ip netns pids {self.host}").split()) if state(pid) != "Z"
        ]

    def pid(self):
        return int(sh(f"pgrep -of '^perl .*server.pl .* {self.data}'"))

    def found(self):
        """How many tables each of its lives has found."""
        return [int(line) for line in (self.disk / "found").read_text().split()]

    def step(self, name, *statuses, lease=40, hook=":", endpoint=None, **variables):
        """Runs one of the plan's commands in a session of its own, and gives what it printed."""
        text = Path(sys.argv[1], name).read_text().replace("lease=40", f"lease={lease}")
        variables = {"run": "the run", "millis": "50", **variables}
        self.last = subprocess.Popen(
            ["sh", "-c", text.replace("set -euf\n", f"set -euf\n{hook}\n"), "ledgerwatch"]
            + [endpoint or self.endpoint, str(self.number)],
            env={**os.environ, **{f"LEDGERWATCH_{k.upper()}": v for k, v in variables.items()}},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        said = self.last.communicate()[0]
        assert self.last.returncode in (statuses or [0]), f"{name}: {self.last.returncode}: {said}"
        return said

    def notes(self):
        number = sh(f"printf %s {self.endpoint} | cksum").split()[0]
        return Path(f"/run/ledgerwatch_{number}")

    def require_well(self, after):
        assert "T" not in map(state, self.pids()), f"{after}: a process is stopped"
        assert not self.run("nft list tables"), f"{after}: a table is left"
        assert not self.run("cat /proc/net/netfilter/nfnetlink_queue"), f"{after}: a queue is left"
        assert os.statvfs(self.disk).f_bavail, f"{after}: the disk is full"
        assert not list(self.notes().glob("fault.*")), f"{after}: a fault is noted"
        assert set(self.found()) <= {0, 3}, f"{after}: it was started on half of its files"
        assert greets(self.address, seconds=30), f"{after}: the member is down"
