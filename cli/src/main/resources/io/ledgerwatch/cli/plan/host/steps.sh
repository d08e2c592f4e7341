#!/bin/sh
# shellcheck disable=SC2034,SC2154 # The files of this folder are joined into one program.
# The steps that the launcher can ask for.

apply() {
  case $1 in
    kill)
      begin_kill
      finish_kill
      ;;
    pause) pause ;;
    partition) cut_all partition yes yes ;;
    partition-inbound) cut_all inbound yes '' ;;
    partition-outbound) cut_all outbound '' yes ;;
    packet-loss) cut_all loss yes yes 'numgen random mod 10 == 0 counter drop' ;;
    slow) slow ;;
    isolate) cut_peers isolate all ;;
    isolate-bridge | isolate-ring) cut_peers "${1#*-}" ;;
    isolate-flapping)
      cut_peers flapping all
      lives flapper || detach flap flapper
      ;;
    wipe | corrupt | corrupt-truncate) destroy "$1" ;;
    full-disk) full_disk ;;
    *) fail "there is no step $1" ;;
  esac
}

# Whether what a step has applied is still in force. A supervisor may rightly have replaced a member
# that was killed or paused.
holds() {
  case $1 in
    kill | wipe | corrupt | corrupt-truncate) has killed ;;
    pause) has paused && is_gone fault.paused '[RS]' ;;
    isolate-flapping) has flapping && lives flapper ;;
    slow) lives fault.delayer && has_rules slow ;;
    full-disk) lives fault.full ;;
    *) has_rules "${1#*-}" ;;
  esac
}

# $expected has the steps that the launcher takes to be in force.
look_for_lapses() {
  for step in $expected; do
    if ! is_ours || ! holds "$step"; then
      echo "the fault $step is no longer in force" >&2
      outcome=$lapsed
    fi
  done
}

program=${2:-$(cat "$0")}
outcome=0
case $1 in
  part)
    facts=$(cat "$state/member" 2>/dev/null || true)
    "$3"
    ;;
  probe | sweep | callers) "$1" ;;
  addresses) host_addresses | sed 's/^/address /' ;;
  renew)
    # It holds no lock, so the watcher may tidy the folder away meanwhile.
    ! is_ours || renew || ! is_ours
    look_for_lapses
    ;;
  restart | resume | heal | undo-packet-loss | undo-slow | undo-full-disk)
    enter
    look_for_lapses
    is_taken || "$(echo "$1" | tr - _)"
    ;;
  *)
    begin
    look_for_lapses
    apply "$1"
    takes_effect
    echo "fault $fault has been in force for $(($(now_millis) - since)) ms"
    ;;
esac
exit "$outcome"
