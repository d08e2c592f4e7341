#!/bin/sh
# shellcheck disable=SC2154 # The files of this folder are joined into one program.
# Pausing, killing and starting the member.

# Stops the processes that a function lists, and notes them in a fault's file. A process may start
# another before it stands still, so this goes on until it finds no more.
freeze() {
  : >>"$state/$1"
  before=
  while listed=$("$2" | sort | paste -sd' ') && [ "$listed" != "$before" ]; do
    before=$listed
    {
      running_above "$listed"
      echo "$listed" | tr ' ' '\n'
    } >>"$state/$1"
    takes_effect
    signal STOP "$1"
  done
}

# su, runuser and sudo stop themselves when their child is stopped.
has_woken_wrappers() { is_gone "$1" T above || { signal CONT "$1" T above && false; }; }
wake_wrappers() { within 20 has_woken_wrappers "$1" || fail 'a program above the member stays stopped'; }

pause() {
  require signals
  freeze fault.paused member
}

resume() {
  has paused || return 0
  signal CONT fault.paused
  wake_wrappers fault.paused
  within 20 is_gone fault.paused T || fail 'a process of the member stays stopped'
  rm "$state/fault.paused"
}

begin_kill() {
  require signals
  freeze fault.killed member
}

survivors() { family "$(living fault.killed | paste -sd' ')"; }

finish_kill() {
  has killed || return 0
  freeze fault.killed survivors
  finish_wipe
  signal KILL fault.killed
  within 20 is_gone fault.killed || fail 'a process of the member has outlived SIGKILL'
  wake_wrappers fault.killed
}

restart() {
  if has killed; then
    finish_kill
    mv "$state/fault.killed" "$state/fault.down"
  fi
  bring_up
}

# A server may not start on a full disk, so the last of these faults to end starts it. One whose files
# were destroyed may rightly refuse to start.
bring_up() {
  if ! has down || has killed || has full; then return; fi
  # In the launcher's session, a terminal's signals would reach the server for as long as it lives.
  is_up || setsid sh -c "$program" ledgerwatch part "$program" start_member
  if ! is_up && [ ! -e "$state/destroyed" ]; then
    echo "store.commands.start has run, but nothing listens on port $port yet" >&2
    exit "$not_up"
  fi
  rm -f "$state/fault.down" "$state/destroyed"
}

start_member() {
  sh -c "$start" ledgerwatch "$endpoint" "$number" >/dev/null 2>"$state/errors" 9<&- ||
    fail "store.commands.start ended with status $?: $(tail -5 "$state/errors")"
  # Until it listens, a second start or the next fault would not see it.
  within 30 is_up || true
}
