#!/bin/sh
# One step of a fault on a member's own host, as root. The launcher sends this text with each step,
# after a line for each setting below. $1 is the step, and $2 is the whole text.
#
# While a fault is in force, a folder under /run holds what must be undone, and a watcher undoes all
# of it unless the launcher renews the lease.
set -euf
: "${endpoint?}" "${run?}" "${peers?}" "${port?}" "${other_ports?}" "${data?}" "${start?}"
: "${number?}" "${lease?}" "${file?}" "${millis?}" "${keep?}" "${delayer?}"
PATH=$PATH:/usr/sbin:/sbin
cd /
# A server that is started from here must not inherit the run's login.
for name in $(env | sed -n 's/^\(LEDGERWATCH_[A-Z_0-9]*\)=.*/\1/p'); do unset "$name"; done

# Some shells' own would take a backslash in the plan's text for an escape.
echo() { printf '%s\n' "$*"; }

fail() {
  echo "$*" >&2
  exit 1
}

authority() {
  text=${1#*://}
  echo "${text%%[/?;]*}"
}

# Members that share a machine have folders and tables of their own.
key=ledgerwatch_$(printf %s "$endpoint" | cksum | cut -d' ' -f1)
state=/run/$key
[ -n "$port" ] || port=$(authority "$endpoint" | sed -n 's/.*:\([0-9][0-9]*\)$/\1/p')

now() { cut -d. -f1 /proc/uptime; }
commas() { echo "$*" | tr ' ' '\n' | sort -un | grep . | paste -sd,; }

# Whether a command succeeds within so many seconds.
within() {
  deadline=$(($(now) + $1))
  shift
  until "$@"; do
    [ "$(now)" -lt "$deadline" ] || return 1
    sleep 0.1
  done
}

## Which processes and ports are the member's

# A line for each TCP socket that a process holds: pid, state, own port, other port.
sockets() {
  {
    cat /proc/net/tcp /proc/net/tcp6 || true
    set +f
    # shellcheck disable=SC2012 # It only shows the links' targets, and is everywhere.
    ls -l /proc/[0-9]*/fd /proc/self/fd || true
  } 2>/dev/null | awk '
    function port(address, i, n) {
      sub(/.*:/, "", address)
      for (i = 1; i <= 4; i++) n = 16 * n + index("123456789ABCDEF", substr(address, i, 1))
      return n
    }
    $1 ~ /^[0-9]+:$/ { known["socket:[" $10 "]"] = $4 " " port($2) " " port($3) }
    /^\/proc\/.*:$/ { split($0, path, "/"); pid = path[3] }
    $NF in known && pid != "self" { print pid, known[$NF] }'
}

listeners() {
  sockets | awk -v ports=" $* " '$2 == "0A" && index(ports, " " $3 " ") { print $1 }' | sort -un
}

# A line for each living process: pid, parent, state, and when it began.
processes() {
  (set +f && cat /proc/[0-9]*/stat) 2>/dev/null |
    awk '{ pid = $1; sub(/.*\) /, "") } $1 != "Z" { print pid, $2, $1, $20 }'
}

# The given processes and all below them, each as pid@beginning, since a pid is used again.
family() {
  processes | awk -v roots=" $* " '
    { parent[$1] = $2; began[$1] = $4 }
    END {
      for (pid in parent) {
        for (up = pid; up in parent && !index(roots, " " up " "); ) up = parent[up]
        if (up in parent) print pid "@" began[pid]
      }
    }'
}

# Of the processes in a file, the pids of those that still live.
living() {
  processes | awk -v file="$1" '
    BEGIN { while ((getline one <file) > 0) wanted[one] }
    ($1 "@" $4) in wanted { print $1 }'
}

# shellcheck disable=SC2046,SC2086 # Lists of numbers.
member() { family $(listeners $port $other_ports); }
is_up() { [ -n "$(member)" ]; }
pids() { member | cut -d@ -f1; }

# Prints the member's user, the ports on which it listens, and those to which it has connected.
describe() {
  own=$(pids | paste -sd' ')
  [ -n "$own" ] || return 1
  held=$(sockets | awk -v own=" $own " 'index(own, " " $1 " ")')
  served="$port $other_ports $(echo "$held" | awk '$2 == "0A" { print $3 }' | paste -sd' ')"
  called=$(echo "$held" |
    awk -v served=" $served " '$2 == "01" && !index(served, " " $3 " ") { print $4 }')
  users=$(for pid in $own; do awk '/^Uid:/ { print $3 }' "/proc/$pid/status" 2>/dev/null; done)
  # A peer that is not called now may be called later, on a port like the member's own.
  echo "$(commas "$users") $(commas "$served") $(commas "$served" "$called")"
}

resolve() {
  getent ahosts "$(authority "$1" | sed 's/:[0-9]*$//; s/[][]//g')" | cut -d' ' -f1 | sort -u
}

loopback='^(127\.|::1$)'
addresses() {
  for peer in $peers; do
    resolve "$peer" | grep -Ev "$loopback" || fail "$peer has no address here but that of the loopback"
  done
}

# Whether an endpoint has one of this host's IPv4 addresses.
is_here() {
  resolve "$1" | grep -Ev "$loopback" |
    grep -qFx "$(awk '$1 == "|--" { last = $2 } /32 host LOCAL/ { print last }' /proc/net/fib_trie)"
}

## What this host lacks for each kind of fault. A function prints nothing if it lacks nothing.

missing() { for tool in "$@"; do command -v "$tool" >/dev/null || echo "the program $tool"; done; }

lack_any() {
  [ "$(id -u)" = 0 ] || echo 'root; put sudo at the end of store.commands.via'
  [ -w /run ] || echo 'a /run that can be written'
  [ -n "$port" ] || echo "a port in the endpoint $endpoint, or store.host.port"
  missing awk flock setsid
}

# Behind a tunnel or a published port no address is the host's own, so only another member's counts.
lack_right_host() {
  if is_here "$endpoint" || resolve "$endpoint" | grep -qE "$loopback"; then return; fi
  for peer in $peers; do
    ! is_here "$peer" || echo "a store.commands.via that leads to $endpoint: it leads to $peer"
  done
} 2>/dev/null

lack_signals() {
  ! pids | grep -qx 1 || echo 'a member that is not the first process of its container'
}

lack_firewall() {
  missing nft | grep . && return
  nft list tables >/dev/null 2>&1 || echo 'the right to change the firewall (NET_ADMIN)'
}

lack_peers() {
  lack_firewall
  missing getent | grep . && return
  (addresses >/dev/null) 2>/dev/null || echo "an address of its own for each of: $peers"
}

lack_queue() {
  { lack_firewall && missing perl; } | grep . && return
  perl -e "$delayer" "${key}_slow" 2>/dev/null ||
    echo 'the kernel modules nfnetlink_queue, nft_compat and xt_NFQUEUE'
}

# The files that the member has opened itself. It may have inherited its output and its folder.
open_files() {
  for pid in $(pids); do
    find "/proc/$pid/fd" -type l ! -name '[012]' -exec readlink {} + 2>/dev/null || true
  done
}

uses() { open_files | folder=$1/ awk 'index($0, ENVIRON["folder"]) == 1 { n++ } END { exit !n }'; }

# A mistake in the plan must not cost another program its files.
lack_data() {
  user=$(describe | sed 's/[, ].*//')
  folder=$(cd "$data" 2>/dev/null && pwd -P) && within 5 uses "$folder" &&
    [ -z "$(find "$folder/" -mindepth 1 ! -user "$user" ! -name lost+found 2>/dev/null | head -1)" ] ||
    echo "a store.host.data that is the member's own folder: it must use $data, and own all in it"
}

lack_own_disk() { lack_data | grep . || lack_disk_to_fill; }

lack_disk_to_fill() {
  missing fallocate
  [ "$(stat -c %d "$data/")" != "$(stat -c %d /)" ] ||
    echo "a file system for $data other than the host's root"
}

require() {
  lacked=$("lack_$1" | head -1)
  [ -z "$lacked" ] || fail "this host lacks $lacked"
}

## The lease

lock() {
  until (umask 077 && mkdir -p "$state") && exec 9<"$state" && flock 9 &&
    [ "$(readlink /proc/$$/fd/9)" = "$state" ]; do [ -w /run ] || fail '/run cannot be written'; done
}

renew() { echo $(($(now) + lease)) >"$state/lease.$$" && mv "$state/lease.$$" "$state/lease"; }
expired() { [ "$(cat "$state/lease" 2>/dev/null || echo 0)" -le "$(now)" ]; }
has() { [ -e "$state/fault.$1" ]; }
is_ours() { [ "$(cat "$state/run" 2>/dev/null)" = "$run" ]; }
detach() { setsid sh "$state/program" "$@" </dev/null >/dev/null 2>&1 9<&- & }

# A member that is killed, or that a full disk has stopped, is known from before that fault.
is_known() {
  has killed && return
  if described=$(describe); then echo "$described" >"$state/member"; else has full; fi
}

# Comes before every fault, so that the watcher knows of it whenever this step is cut short.
begin() {
  require any
  lock
  trap tidy EXIT
  is_ours || end_all
  within 20 is_known || fail "no process here listens on port $port${other_ports:+ or $other_ports}"
  printf '%s\n' "$run" >"$state/run"
  renew
  if [ -z "$(living "$state/watcher")" ]; then
    printf '%s\n' "$program" >"$state/program"
    : >"$state/watcher"
    detach watch
    family $! | grep "^$!@" >"$state/watcher"
  fi
}

tidy() { [ -n "$(find "$state" -name 'fault.*' 2>/dev/null)" ] || rm -rf "$state"; }

# It ends with its folder, or once another watcher is named. A busy host is slow to name this one.
watch() {
  while sleep 1 && [ -e "$state/watcher" ] && ! grep -qsv "^$$@" "$state/watcher"; do
    if expired; then
      lock
      ! expired || end_all
      tidy
      exec 9<&-
    fi
  done
}

end_all() {
  keep=
  # Each in a shell of its own, so that one failure keeps no other fault in force.
  for step in heal undo_packet_loss undo_slow resume undo_full_disk restart; do ("$step") || true; done
}

## Signals

signal() { for pid in $(living "$state/fault.$2"); do kill -s "$1" "$pid" 2>/dev/null || true; done; }

# A process may start another before it stands still, so this goes on until it finds no more.
stop_all() {
  require signals
  before=
  until member >>"$state/fault.$1" && [ "$before" = "$(sort -u "$state/fault.$1")" ]; do
    before=$(sort -u "$state/fault.$1")
    signal STOP "$1"
  done
}

are_gone() { [ -z "$(living "$state/fault.$1")" ]; }

kill_all() {
  stop_all killed
  signal KILL killed
  within 20 are_gone killed || fail 'a process of the member has outlived SIGKILL'
}

resume() {
  signal CONT paused
  rm -f "$state/fault.paused"
}

start_unless_up() {
  is_up && return
  sh -c "$start" ledgerwatch "$endpoint" "$number" >/dev/null 2>"$state/errors" 9<&- ||
    fail "store.commands.start ended with status $?: $(tail -5 "$state/errors")"
  # Until it listens, a second start or the next fault would not see it.
  within 30 is_up || true
}

restart() {
  has killed || return 0
  # A server may not start on a full disk. The end of that fault starts it.
  has full || start_unless_up
  rm -f "$state/fault.killed"
}

## The firewall. A table of our own drops only the member's traffic, and none on the loopback.

# Takes a name, whether it is for what comes in and what goes out, and what happens to those packets.
cut_all() {
  read -r users served called <"$state/member"
  fate=${4:-counter drop}
  table "$1" \
    "${2:+tcp dport { $served \} $fate; tcp sport { $called \} meta skuid { $users \} $fate}" \
    "${3:+tcp sport { $served \} $fate; tcp dport { $called \} meta skuid { $users \} $fate}"
}

# Cuts the member off from $peers. With a second argument, it also loses all but its clients.
cut_peers() {
  require peers
  read -r users served called <"$state/member"
  inward='' outward=''
  for address in $(addresses); do
    case $address in *:*) ip=ip6 ;; *) ip=ip ;; esac
    inward="$inward $ip saddr $address tcp dport { $served } counter drop;"
    inward="$inward $ip saddr $address tcp sport { $called } meta skuid { $users } counter drop;"
    outward="$outward $ip daddr $address tcp sport { $served } counter drop;"
    outward="$outward $ip daddr $address tcp dport { $called } meta skuid { $users } counter drop;"
  done
  if [ -n "${2:-}" ]; then
    inward="$inward tcp sport { $called } meta skuid { $users } counter drop;"
    outward="$outward tcp dport { $called } meta skuid { $users } counter drop;"
  fi
  table "$1" "$inward" "$outward"
}

table() {
  require firewall
  has "$1" && return
  cat >"$state/fault.$1" <<END
table inet ${key}_$1 {
  chain input {
    type filter hook input priority -10; iif lo accept
    $2
  }
  chain output {
    type filter hook output priority -10; oif lo accept
    $3
  }
}
END
  nft -f "$state/fault.$1"
  # A member that does nothing may have no traffic to lose.
  { has killed || has paused || is_cut_besides "$1"; } && return
  case $1 in
    # Two standbys may have nothing to say to each other. The launcher knows this status.
    bridge | ring) within 5 has_caught "$1" || exit 75 ;;
    *)
      within 20 has_caught "$1" || { has full && ! is_up; } ||
        fail 'the firewall met no packet of the member in 20 s, so the fault had no effect'
      ;;
  esac
}

cuts='partition inbound outbound isolate bridge ring flapping'
is_cut_besides() {
  for other in $cuts; do [ "$other" != "$1" ] && has "$other" && return; done
  return 1
}
has_caught() { nft list table inet "${key}_$1" 2>/dev/null | grep -q 'packets [1-9]'; }

# Adding a table that exists changes nothing, so this succeeds whether or not it does.
drop_table() { nft "add table inet ${key}_$1; delete table inet ${key}_$1"; }

remove() {
  for name in "$@"; do
    if has "$name"; then
      drop_table "$name"
      rm "$state/fault.$name"
    fi
  done
}

# Ends every cut but those of the steps in $keep.
heal() {
  for cut in $cuts; do
    case " $keep " in *[\ -]"$cut "*) ;; *) remove "$cut" ;; esac
  done
}
undo_packet_loss() { remove loss; }

flap() {
  while sleep 1 && lock && has flapping; do
    if has_table flapping; then drop_table flapping; else nft -f "$state/fault.flapping"; fi
    exec 9<&-
  done
  tidy
}
has_table() { nft list table inet "${key}_$1" >/dev/null 2>&1; }

# The table hands the member's packets to a program, which lets each go on after the delay.
slow() {
  require queue
  if has delayer; then
    [ "$millis" -le "$(cat "$state/millis")" ] || set_delay
    return
  fi
  set_delay
  : >"$state/fault.delayer"
  detach delay
  family $! >"$state/fault.delayer"
  within 20 has_table slow || fail 'the program that delays packets did not start'
  cut_all slow yes yes 'counter jump held'
}

set_delay() { echo "$millis" >"$state/millis.$$" && mv "$state/millis.$$" "$state/millis"; }
delay() { exec perl -e "$delayer" "${key}_slow" "$state/millis"; }

undo_slow() {
  has delayer || return 0
  # Once no more packets come, the program lets go of those that it holds.
  if nft flush chain inet "${key}_slow" held 2>/dev/null; then sleep 0.1; fi
  signal TERM delayer
  within 5 are_gone delayer || signal KILL delayer
  drop_table slow
  rm -f "$state/fault.slow" "$state/fault.delayer"
}

## The disk

# The file has no name, so its room comes back when this process ends, however it does.
fill() {
  exec 3>"$data/.$key"
  rm "$data/.$key"
  fallocate -l "$(df -Pk "$data" | awk 'END { printf "%.0f", $4 * 1024 }')" /proc/$$/fd/3 || true
  while has full; do
    cat /dev/zero >>/proc/$$/fd/3 || true
    sleep 1
  done
}

is_full() { [ "$(df -Pk "$data" | awk 'END { print $4 }')" -le 0 ]; }

undo_full_disk() {
  has full || return 0
  # shellcheck disable=SC2046 # A list of numbers.
  family $(living "$state/fault.full") >"$state/fault.full.all"
  signal KILL full.all
  within 20 are_gone full.all
  rm "$state/fault.full.all"
  # A server may rightly have stopped. One that a kill holds down starts when that kill ends.
  has killed || start_unless_up
  rm "$state/fault.full"
}

random_below() { od -An -N4 -tu4 /dev/urandom | awk -v n="$1" '{ printf "%.0f", $1 % n }'; }

# Takes a file at random, and a byte in it.
damage() {
  find "$data/" -type f -size +0 -name "${file:-*}" >"$state/files"
  [ -s "$state/files" ] || fail "$data has no file that matches ${file:-*}"
  path=$(sed -n "$(($(random_below "$(wc -l <"$state/files")") + 1))p" "$state/files")
  at=$(random_below "$(wc -c <"$path")")
  if [ "$1" = truncate ]; then
    dd if=/dev/null of="$path" bs=1 seek="$at" 2>/dev/null
  else
    flipped=$(printf %o $((255 - $(od -An -j "$at" -N1 -tu1 "$path"))))
    printf %b "\\0$flipped" | dd of="$path" bs=1 seek="$at" conv=notrunc 2>/dev/null
  fi
  echo "damaged $path at byte $at"
}

probe() {
  { lack_any && lack_right_host; } | sed 's/^/lacks any /' | grep . && return
  if ! within 20 is_up; then
    echo "lacks any a process that listens on port $port; see store.host.port"
    return
  fi
  names=$(for pid in $(pids); do cat "/proc/$pid/comm" 2>/dev/null; done | sort -u | paste -sd' ')
  echo "member $names, on the ports $(describe | cut -d' ' -f2)"
  for need in signals firewall peers queue ${data:+data own_disk}; do
    "lack_$need" | sed "s/^/lacks $need /"
  done
}

apply() {
  case $1 in
    kill) kill_all ;;
    pause) stop_all paused ;;
    partition) cut_all partition yes yes ;;
    partition-inbound) cut_all inbound yes '' ;;
    partition-outbound) cut_all outbound '' yes ;;
    packet-loss) cut_all loss yes yes 'numgen random mod 10 == 0 counter drop' ;;
    slow) slow ;;
    isolate) cut_peers isolate all ;;
    isolate-bridge | isolate-ring) cut_peers "${1#*-}" ;;
    isolate-flapping)
      cut_peers flapping all
      detach flap
      ;;
    wipe | corrupt | corrupt-truncate)
      ! has killed || fail 'the member is down, so nothing shows that store.host.data is its folder'
      # The folder was shown to be the member's before its disk was filled.
      has full || require data
      kill_all
      if [ "$1" = wipe ]; then find "$data/" -mindepth 1 -delete; else damage "${1#*-}"; fi
      ;;
    full-disk)
      if ! has full; then
        # A member that is down has no file open. The probe before the load has seen its folder.
        if has killed; then require disk_to_fill; else require own_disk; fi
        : >"$state/fault.full"
        detach fill
        family $! >"$state/fault.full"
      fi
      within 40 is_full || fail "$data still had room after 40 s"
      ;;
    *) fail "there is no step $1" ;;
  esac
}

program=${2:-}
case $1 in
  probe | watch | flap | fill | delay) "$1" ;;
  renew)
    is_ours || fail 'the lease had run out, so the host has ended its faults'
    renew
    ;;
  restart | resume | heal | undo-packet-loss | undo-slow | undo-full-disk)
    lock
    trap tidy EXIT
    "$(echo "$1" | tr - _)"
    ;;
  *)
    begin
    apply "$1"
    ;;
esac
