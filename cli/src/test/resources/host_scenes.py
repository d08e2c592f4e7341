"""What the built-in faults do to hosts of many kinds.

Arguments: a folder with each of the plan's commands and the list `steps`, and a scene's name.
"""

import itertools
import os
import signal
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from host_lab import LAB, NOBODY, PORT, Member
from host_lab import background, begin, greets, program, sh, state, wait_for

NO_TRAFFIC, NOT_UP, LAPSED = 75, 76, 77

# Before each act that changes the host, it counts, and kills the step's process group at the chosen
# one. A deletion is cut after its first file. The helpers that a step leaves behind are not cut.
CUTTER = r"""
case $0 in */program) ;; *)
  act() {
    if [ -e "$COUNT.begun" ]; then echo >>"$COUNT"; fi
    if [ "$(wc -l <"$COUNT")" -eq "$CUT" ]; then : >"$COUNT.cut"; command kill -s KILL 0; fi
  }
  mv() { act; command mv "$@"; case $2 in */lease) : >"$COUNT.begun" ;; esac; }
  rm() { act; command rm "$@"; }
  dd() { act; command dd "$@"; }
  kill() { act; command kill "$@"; }
  nft() { case $1 in list) ;; *) act ;; esac; command nft "$@"; }
  find() { case $* in *-delete) command rm -f "$1/table-0"; act ;; esac; command find "$@"; }
  setsid() { act; command setsid "$@"; }
  test() { act; command test "$@"; }
  ;;
esac
"""


def keep_calling(member, caller=None):
    """A firewall's fault counts only once it has met a packet."""
    call = f'IO::Socket::IP->new(PeerAddr => "{member.endpoint}", Timeout => 0.2)'
    nap = "select undef, undef, undef, 0.1"
    on = f"on {caller.number}" if caller else ""
    background(f"{on} perl -MIO::Socket::IP -e 'while (1) {{ {call}; {nap} }}'")


def cut_at_each_act(member, step, undo, peer):
    count = LAB / f"count-{member.number}"
    begun, cut = Path(f"{count}.begun"), Path(f"{count}.cut")
    hook = f"COUNT={count} CUT=%d; . {LAB}/cutter"

    def is_cut(name, at, counts_at_once):
        count.write_text("")
        cut.unlink(missing_ok=True)
        begun.touch() if counts_at_once else begun.unlink(missing_ok=True)
        member.step(name, 0, NO_TRAFFIC, -signal.SIGKILL, hook=hook % at, peers=peer.endpoint)
        return cut.exists()

    # The acts up to the lease are the same for every fault.
    for at in itertools.count(1):
        member.stock()
        if not is_cut(step, at, step == "pause"):
            break
        member.step(undo)
        member.require_well(f"{step}, cut at act {at}")
    assert at > 2, f"{step} has no acts"
    # `clean` on another machine has no note of the undo, and goes by the lease.
    for at in itertools.count(1):
        was_cut = is_cut(undo, at, True)
        member.step("renew", 0, 1, lease=0)
        member.step("sweep")
        member.require_well(f"{undo} of {step}, cut at act {at}")
        if not was_cut:
            break
        member.stock()
        member.step(step, 0, NO_TRAFFIC, peers=peer.endpoint)


def each_step_is_cut_at_each_act():
    (LAB / "cutter").write_text(CUTTER)
    steps = [line.split() for line in Path(sys.argv[1], "steps").read_text().splitlines()]
    peer = Member(99)
    members = [Member(number).start() for number in range(1, len(steps) + 1)]
    for member in members:
        keep_calling(member, peer)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda one, step: cut_at_each_act(one, *step, peer), members, steps))


def a_step_goes_on_if_a_watcher_tidies_its_new_folder_away():
    member = Member(1).start()
    once = LAB / "tidied"
    hook = f'mkdir() {{ command mkdir "$@"; [ -e {once} ] || {{ : >{once}; rmdir "$2"; }}; }}'
    member.stock()
    member.step("pause", hook=hook)
    assert once.exists()
    member.step("resume")
    member.require_well("a pause whose folder was tidied away")


def a_wipe_that_was_cut_spares_files_that_came_later():
    member = Member(1).start()
    (LAB / "cutter").write_text(
        'find() { case $* in *-delete) kill -9 0 ;; esac; command find "$@"; }'
    )
    pid = member.pid()
    member.step("wipe", -signal.SIGKILL, hook=f". {LAB}/cutter")
    os.killpg(pid, signal.SIGKILL)
    wait_for("its end", lambda: len(sh("pgrep -r T || true").split()) == 0)
    member.stock()
    member.step("restart")
    assert member.found() == [3, 3]


def a_wipe_empties_a_disk_that_is_mounted_in_the_folder():
    member = Member(1).start()
    sh(f"mount --mkdir -t tmpfs lab {member.data}/wal && mkdir {member.data}/wal/old")
    (member.data / "wal/old/segment").write_text("rows")
    member.stock()
    member.step("wipe")
    assert list(member.data.rglob("*")) == [member.data / "wal"]
    member.step("restart")
    member.require_well("the wipe")


def a_wipe_that_fails_leaves_no_member_stopped():
    member = Member(1).start()
    sh(f"mount --bind {member.data}/log {member.data}/log")
    pid = member.pid()
    assert "could not be emptied" in member.step("wipe", 1)
    assert state(pid) == "Z"
    member.stock()
    member.step("restart")
    member.require_well("the wipe")
    assert member.found() == [3, 3]


def a_prefix_that_leads_to_another_member_is_refused():
    first, second = Member(1).start(), Member(2).start()
    (LAB / "hosts").write_text("192.0.2.1 db1\n192.0.2.2 db2\n")
    sh(f"mount --bind {LAB}/hosts /etc/hosts")
    bound = f"sh -c 'mount --bind {LAB}/own-hosts /etc/hosts && exec \"$@\"' -"
    program("on-1", f'exec ip netns exec {first.host} {bound} "$@"')
    db1, db2 = f"db1:{PORT}", f"db2:{PORT}"
    for hosts, endpoint, other in [
        ("127.0.1.1 db1\n192.0.2.2 db2\n", db2, db1),
        ("127.0.1.1 db2\n192.0.2.2 db1\n", db2, db1),
        ("", f"[2001:db8::2]:{PORT}", f"[2001:DB8:0::1]:{PORT}"),
        ("", second.endpoint, first.endpoint),
    ]:
        (LAB / "own-hosts").write_text(hosts)
        assert f"it leads to {other}" in first.step("probe", endpoint=endpoint, peers=other), hosts
        first.step("wipe", 1, endpoint=endpoint, others=other)
        assert (first.data / "table-0").exists()
    (LAB / "own-hosts").write_text("127.0.1.1 db1\n192.0.2.2 db2\n")
    assert "member perl" in first.step("probe", endpoint=db1, peers=db2)


def a_host_behind_a_tunnel_tells_who_calls_its_member():
    member, tunnel = Member(1).start(), f"127.0.0.1:{PORT}"
    assert "unplaced" not in member.step("probe")
    assert "unplaced" in member.step("probe", endpoint=tunnel)
    # A stopped server cannot hang up.
    os.kill(member.pid(), signal.SIGSTOP)
    with socket.create_connection((member.address, PORT)) as call:
        caller = f"caller {call.getsockname()[1]:04X}"
        wait_for("the call", lambda: caller in member.step("callers", endpoint=tunnel))
    wait_for("its end", lambda: caller not in member.step("callers", endpoint=tunnel))


def a_started_member_is_outside_the_launchers_group():
    member = Member(1).start()
    member.starts_by(f"{NOBODY} {member.server}", "&")
    member.step("kill")
    member.step("restart")
    assert os.getsid(member.pid()) != member.last.pid


def a_wrapper_that_stops_with_its_child_is_woken():
    member = Member(1, wrapper=f"flock {LAB}/lock runuser -u nobody --").start()
    for step, undo in [("pause", "resume"), ("kill", "restart")]:
        member.step(step)
        member.step(undo)
        member.require_well(step)


def a_helper_that_is_back_does_not_stand_for_the_server():
    member = Member(1).start()
    member.step("kill")
    background(f"on 1 perl {LAB}/server.pl 0.0.0.0 8008")
    wait_for("the helper", lambda: greets(member.address, 8008))
    member.step("restart")
    member.require_well("the kill")


def a_member_that_does_not_come_up_stays_owed():
    member = Member(1).start()
    member.step("kill")
    member.starts_by("true")
    # Its clock goes on by a second at each reading.
    (LAB / "hurried").write_text(
        f"cut() {{ case $* in *uptime) echo >>{LAB}/ticks; wc -l <{LAB}/ticks ;;"
        ' *) command cut "$@" ;; esac; }'
    )
    member.step("restart", NOT_UP, hook=f". {LAB}/hurried")
    member.starts_by(f"setsid -f {NOBODY} {member.server}")
    member.step("restart")
    member.require_well("the second start")


def members_of_one_host_are_told_apart():
    first, second = Member(1).start(), Member(2, host=1).start()
    pid = second.pid()
    for step in ["kill", "kill", "restart", "pause"]:
        first.step(step, others=second.endpoint)
        assert state(pid) in "RS", step
    first.step("resume")
    first.require_well("the faults")
    assert f"shares with {second.endpoint}" in first.step("probe", peers=second.endpoint)


def members_that_are_reached_over_one_loopback_are_refused_a_cut():
    member = Member(1)
    member.server = member.server.replace(member.address, "0.0.0.0")
    member.starts_by(f"setsid -f {NOBODY} {member.server}")
    member.start()
    own, other = f"127.0.0.1:{PORT}", "127.0.0.1:7001"
    assert "shares with" not in member.step("probe", endpoint=own, peers=other)
    background(f"on 1 perl {LAB}/server.pl 0.0.0.0 7001")
    wait_for("the other member", lambda: greets(member.address, 7001))
    assert f"shares with {other}" in member.step("probe", endpoint=own, peers=other)


def a_partition_spares_a_stranger_on_the_members_port():
    member, stranger = Member(1).start(), Member(2, host=1).start()
    keep_calling(member)
    member.step("partition")
    assert greets(stranger.address, seconds=30) and not member.answers()


def a_program_that_hands_on_a_socket_is_not_the_member():
    member = Member(1)
    (LAB / "activator.py").write_text(
        f"""import os, socket, subprocess
held = socket.create_server(("", {PORT}))
subprocess.Popen("perl {LAB}/server.pl 0.0.0.0 22".split())
subprocess.run("{member.server}".split(), pass_fds=[3], env=dict(os.environ, LISTEN_FDS="1"))"""
    )
    member.starts_by(f"setsid -f {sys.executable} {LAB}/activator.py")
    keep_calling(member.start())
    wait_for("the other service", lambda: greets(member.address, 22))
    member.step("partition")
    assert greets(member.address, 22, 30) and not member.answers()


def a_disk_that_the_root_shares_is_not_filled():
    member, root = Member(1).start(), "/run/container"
    layers = f"lowerdir=/,upperdir={member.disk}/upper,workdir={member.disk}/work"
    sh(f"mkdir {member.disk}/upper {member.disk}/work {root}")
    sh(f"mount -t overlay lab -o {layers} {root} && mount -t proc lab {root}/proc")
    sh(f"mount --rbind /dev {root}/dev && mount --mkdir --rbind {LAB} {root}{LAB}")
    program("on-1", f'exec nsenter --net=/run/netns/{member.host} chroot {root} "$@"')
    assert "other than the host's root" in member.step("full-disk", 1)


def a_supervisor_finds_the_folder_empty():
    member = Member(1)
    member.starts_by(f"setsid -f sh -c 'while :; do {NOBODY} {member.server}; done'")
    (LAB / "slow").write_text('find() { case $* in *-delete) sleep 1 ;; esac; command find "$@"; }')
    member.start().step("wipe", hook=f". {LAB}/slow")
    wait_for("the next life", member.answers)
    assert member.found()[:2] == [3, 0] and (member.data / "log").exists(), member.found()


def a_folder_in_which_another_server_writes_is_not_wiped():
    member = Member(1).start()
    sh(f"{NOBODY} mkdir {member.data}/theirs")
    background(f"on 1 {NOBODY} perl {LAB}/server.pl 0.0.0.0 7001 {member.data}/theirs")
    wait_for("the other server", lambda: greets(member.address, 7001))
    assert "the member's own folder" in member.step("wipe", 1)


def a_run_leaves_another_runs_fault_alone():
    member = Member(1).start()
    member.step("pause", lease=600)
    member.step("resume", run="another")
    assert "another run has a fault" in member.step("kill", 1, run="another", lease=-5)
    assert state(member.pid()) == "T"
    member.step("resume", expected="pause")
    member.require_well("the pause")


def a_fault_that_has_ended_early_is_told():
    member = Member(1).start()
    keep_calling(member)
    for step, undo, end in [
        ("partition", "heal", lambda: member.run("nft flush ruleset")),
        ("pause", "resume", lambda: os.kill(member.pid(), signal.SIGCONT)),
        ("slow", "undo-slow", lambda: sh("kill -KILL $(pgrep -f '^perl -e')")),
        ("kill", "restart", lambda: member.step("renew", lease=0) + member.step("sweep")),
    ]:
        assert " has been in force for " in member.step(step)
        member.step("renew", expected=step)
        end()
        member.step("renew", LAPSED, expected=step)
        member.step(undo, LAPSED, expected=step)
        member.require_well(step)


def a_bridge_cuts_every_network_of_its_peer():
    member, peer = Member(1).start(), Member(2)
    sh(f"ip -n {peer.host} address add 198.51.100.2/24 dev eth0")
    sh(f"ip -n {member.host} address add 198.51.100.1/24 dev eth0")
    sh(f"ip -n {peer.host} route add {member.address} dev eth0 src 198.51.100.2")
    keep_calling(member, peer)
    told = peer.step("addresses").replace("address ", "").replace("\n", " ")
    member.step("isolate-bridge", peers=peer.endpoint, peer_hosts=told)
    assert greets(member.address, seconds=30)


def an_isolation_cuts_a_manager_that_was_not_being_called():
    peer = Member(9).start()
    for number, user in [(1, "daemon"), (2, "nobody")]:
        member = Member(number, wrapper=f"setpriv --reuid={user}")
        sh(f"chown -R {user} {member.disk}")
        background(f"on 9 perl {LAB}/server.pl {peer.address} {8000 + number}")
        wait_for("the manager", lambda: greets(peer.address, 8000 + number))
        (member.disk / "manager").write_text(f"{peer.address}:{8000 + number}")
        other = Member(number + 10)
        keep_calling(member.start(), other)
        member.step("isolate", lease=600, peers=other.endpoint)
        os.kill(member.pid(), signal.SIGUSR1)
        call = f"timeout 2 bash -c ': </dev/tcp/{peer.address}/{8000 + number}' || echo cut"
        wait_for("the cut", lambda: member.run(f"setpriv --reuid={user} {call}"))
        assert greets(member.address, seconds=30)


begin()
globals()[sys.argv[2]]()
