#!/bin/sh
# shellcheck disable=SC2034,SC2154 # The files of this folder are joined into one program.
# A member's faults belong to one run at a time. A watcher ends them unless that run renews its lease.

renew() { note lease $(($(now) + lease)); }
lease_end() { cat "$state/lease" 2>/dev/null || echo 0; }
expired() { [ "$(lease_end)" -le "$(now)" ]; }
is_ours() { [ "$(cat "$state/run" 2>/dev/null)" = "$run" ]; }
is_taken() { has_any && ! is_ours && ! expired; }
tidy() { has_any || rm -rf "$state" || true; }

# Takes the lock. Whatever follows must not wake a member that was being killed or wiped.
enter() {
  lock
  trap tidy EXIT
  ! has killed || is_taken || apart finish_kill || true
}

# It holds no lock meanwhile, so that the other run can end its faults.
wait_a_moment() {
  trap - EXIT
  unlock
  sleep 0.5
  enter
}

# Comes before every fault, so that the watcher knows of it wherever this step is cut off.
begin() {
  require any
  enter
  patience=$(($(now) + lease + 5))
  while is_taken; do
    [ "$(now)" -lt "$patience" ] || fail 'another run has a fault in force on this member'
    wait_a_moment
  done
  if ! is_ours; then
    ! has_any || end_all || fail 'the faults that an earlier run left could not be ended'
    facts=
  fi
  locate
  # A member that a fault has brought down is known from before that fault.
  if has killed || has full || has down; then
    identify || true
  else
    within 20 identify || fail "this host lacks $(unidentified)"
  fi
  note member "$facts"
  note run "$run"
  renew
  if is_gone watcher; then
    note program "$program"
    detach watch watcher
  fi
}

# It ends with its folder. It also gives up on a member that will not start, which it leaves to `clean`.
watch() {
  sign_in watcher
  tries=0
  while sleep 1 && is_signed_in watcher; do
    lock
    if ! expired; then
      apart follow_calls || true
    elif ! end_all && [ "$(find "$state" -name 'fault.*')" = "$state/fault.down" ]; then
      tries=$((tries + 1))
      [ "$tries" -lt 3 ] || exit
    fi
    tidy
    unlock
  done
}

# One failure keeps no other fault in force.
end_all() {
  for undo in finish_kill heal_all undo_packet_loss undo_slow resume free_disk restart; do
    apart "$undo" || true
  done
  ! has_any
}

# Ends what any dead run has left. A lease that is renewed meanwhile is that of a living run.
sweep() {
  require right_host
  [ -e "$state" ] || return 0
  enter
  seen=$(lease_end)
  while has_any && ! expired; do
    [ "$(lease_end)" = "$seen" ] || return 0
    wait_a_moment
  done
  end_all || fail 'a fault could not be ended'
}
