#!/bin/sh
# shellcheck disable=SC2034,SC2154 # The files of this folder are joined into one program.
# One step of a fault on a member's own host, as root. The launcher sends the whole program with each
# step, after a line for each setting. $1 is the step, and $2 is the program's text.
#
# A step can be cut off anywhere. So it notes what it will do before it does it, in a file fault.NAME
# of a folder under /run, and removes that note only once it has seen the fault gone. Whoever holds the
# folder's lock next can then finish or undo the step: the launcher, `clean`, or the lease's watcher.
set -euf
PATH=$PATH:/usr/sbin:/sbin
cd /
# A server that is started from here must not inherit the run's login.
for name in $(env | sed -n 's/^\(LEDGERWATCH_[A-Z_0-9]*\)=.*/\1/p'); do unset "$name"; done

# Members that share a machine have folders and tables of their own.
key=ledgerwatch_$(printf %s "$endpoint" | cksum | cut -d' ' -f1)
state=/run/$key

# Some shells' own would take a backslash in the plan's text for an escape.
echo() { printf '%s\n' "$*"; }

fail() {
  echo "$*" >&2
  exit 1
}

now() { cut -d. -f1 /proc/uptime; }
now_millis() { awk '{ printf "%.0f", $1 * 1000 }' /proc/uptime; }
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

has() { [ -e "$state/fault.$1" ]; }
has_any() { [ -n "$(find "$state" -name 'fault.*' 2>/dev/null)" ]; }

# Replaces a file of the folder, so that no reader sees half of it.
note() { echo "$2" >"$state/new.$$" && mv "$state/new.$$" "$state/$1"; }

# Comes just before the act that puts a fault in force.
takes_effect() { since=${since:-$(now_millis)}; }

# The programs that a step starts inherit the lock, so the next step waits for them too.
lock() {
  until (umask 077 && mkdir -p "$state") && { command exec 9<"$state"; } 2>/dev/null && flock 9 &&
    [ "$(readlink /proc/$$/fd/9)" = "$state" ]; do [ -w /run ] || fail '/run cannot be written'; done
  facts=$(cat "$state/member" 2>/dev/null || true)
}

unlock() { exec 9<&-; }

# Runs a function in a shell of its own, in which any error ends it, whoever asks for its status.
apart() { sh -c "$program" ledgerwatch part "$program" "$1"; }

# Starts a function as a helper that outlives this step, and waits until it has noted its process.
detach() {
  : >"$state/$2"
  (exec setsid sh "$state/program" part '' "$1" </dev/null >/dev/null 2>&1 &)
  within 30 test -s "$state/$2" || fail "the helper $1 did not start"
}

# A helper keeps its step's lock until it can be found.
sign_in() {
  me=$(family $$ | grep "^$$@")
  echo "$me" >"$state/$1"
  unlock
}

is_signed_in() { grep -qsx "$me" "$state/$1"; }
