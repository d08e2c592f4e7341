#!/bin/sh
# Runs in the etcd lab. Applies each built-in fault to the first member, looks at its effect from
# outside, lets the lease run out as if the launcher were gone, and compares the host with what it was.
# $1 is a folder with each of the plan's commands, `probe`, and `expire`, which ends the lease.
set -eu
commands=$1
export LEDGERWATCH_RUN="a run's \"folder\" \$(false)"

await() {
  for _ in $(seq 150); do
    "$@" && return
    sleep 0.2
  done
  echo "never: $*" && exit 1
}

step() { LEDGERWATCH_PEERS=${2:-192.0.2.2:2379 192.0.2.3:2379} sh "$commands/$1" 192.0.2.1:2379 1; }
get() { curl -fs --noproxy '*' --max-time "${patience:-1}" -o /dev/null "http://192.0.2.1:$1"; }
client() { get 2379/version; }
peer() { ip netns exec "db$1" curl -fs --noproxy '*' --max-time 1 -o /dev/null http://192.0.2.1:2380/version; }
not() { ! "$@"; }
etcd_state() { ps -o state= -p "$(pgrep -f 'etcd --name=db1')" 2>/dev/null; }
is() { [ "$("$1")" = "$2" ]; }
room() { df --output=avail /run/lab/disk-1 | tail -1 | tr -d ' '; }
resent() { awk '/^Tcp: [0-9]/ { print $13 }' "/proc/$(cat /run/lab/192.0.2.1)/net/snmp"; }
host() {
  ip netns exec db1 nft -s list ruleset
  ls /run
  pgrep -cf 'ledgerwatch_[0-9]*/(program|millis)' || true
}

# The plan names the member's folder by a link, which lies on another file system.
ln -s /run/lab/disk-1/etcd "$commands/data-1"

# Another program of the member's user, and another program's rules.
ip netns exec db1 setpriv --reuid=nobody /usr/bin/python3 -m http.server -d /usr/share 8000 2>/dev/null &
ip netns exec db1 nft 'add table inet theirs; add chain inet theirs kept'
await get 8000
before=$(host)

ends_by_itself() {
  patience=20 await get 8000
  step expire
  await is host "$before"
  await client
  await peer 2
  await not is room 0
  echo "ended $1"
}

# The prefix takes the first host, for an endpoint of the second and for one behind a published port.
LEDGERWATCH_PEERS=192.0.2.1:2379 sh "$commands/probe" 192.0.2.2:2379 1
LEDGERWATCH_PEERS=192.0.2.100:2 sh "$commands/probe" 192.0.2.100:2379 1 | sed 's/^/published /'

step kill && await not pgrep -f 'etcd --name=db1' && ends_by_itself kill
step pause && await is etcd_state T && ends_by_itself pause
for cut in partition partition-inbound partition-outbound; do
  step $cut
  await not client && await not peer 2 && ends_by_itself $cut
done
step isolate && await client && await not peer 2 && await not peer 3 && ends_by_itself isolate
step isolate-bridge 192.0.2.3:2379 && await peer 2 && await not peer 3 && ends_by_itself bridge
step isolate-flapping
for _ in 1 2; do
  await not ip netns exec db2 curl -fs --noproxy '*' --max-time 0.3 -o /dev/null http://192.0.2.1:2380/version
  await peer 2
done
ends_by_itself flapping
was=$(resent)
step packet-loss && await not is resent "$was" && ends_by_itself packet-loss
is_slow() { curl -fs --noproxy '*' -w '%{time_total}' -o /dev/null "http://192.0.2.1:$1" | awk '{ exit $1 < 1 }'; }
LEDGERWATCH_MILLIS=500 step slow
is_slow 2379/version && await get 8000 && ends_by_itself slow
step full-disk && await is room 0 && ends_by_itself full-disk

# The launcher's own undo leaves as little.
step pause && step partition && step heal && await is etcd_state T
step resume && await is host "$before" && await client && echo undone

# One cut ends while another stays.
step partition-inbound && step isolate && await not client
LEDGERWATCH_KEEP=isolate step heal && await client && not peer 2 && echo 'healed in part'
step heal && await is host "$before"

# A member that has stopped on a full disk can be killed all the same.
step full-disk && { pkill -KILL -f 'etcd --name=db1' || true; } && await not pgrep -f 'etcd --name=db1'
step kill && step undo-full-disk && step restart && await is host "$before" && await client && echo 'killed twice'

# The end of a full disk starts a member that has stopped, but not one that a kill holds down.
step pause && step full-disk && step kill && step resume && step undo-full-disk && sleep 1
not pgrep -f 'etcd --name=db1' >/dev/null && echo 'held down'
step restart && await is host "$before" && await client

# A disk can be filled while its member is down, and by two faults at once.
step full-disk && { pkill -KILL -f 'etcd --name=db1' || true; } && await not pgrep -f 'etcd --name=db1'
step full-disk && step undo-full-disk && await is host "$before" && await client && echo 'filled twice'
step kill && step full-disk && await is room 0 && step undo-full-disk && step restart && echo 'filled while down'
await is host "$before" && await client

# A kill that ends first does not wait for a start that the full disk would defeat.
step full-disk && step kill && log=$(cksum /run/lab/etcd-1.log) && step restart
[ "$(cksum /run/lab/etcd-1.log)" = "$log" ] && echo 'not started while full'
step undo-full-disk && await is host "$before" && await client

# A busy host takes long to note who its watcher is.
mkdir /run/lab/busy
cat >/run/lab/busy/grep <<END
#!/bin/sh
case \$1 in '^'*@) sleep 2 ;; esac
exec $(command -v grep) "\$@"
END
chmod +x /run/lab/busy/grep
(PATH=/run/lab/busy:$PATH && step pause) && ends_by_itself 'on a busy host'

LEDGERWATCH_FILE='no\cfile' step corrupt 2>&1 | cat
step restart && await client

files() { find /run/lab/disk-1/etcd -name db -exec cksum {} +; }
step pause
sum=$(files)
LEDGERWATCH_FILE=db step corrupt >/dev/null
[ "$(files)" != "$sum" ] && echo corrupted
