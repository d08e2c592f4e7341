#!/bin/sh
# shellcheck disable=SC2154 # The files of this folder are joined into one program.
# Filling the member's disk, and destroying its files.

full_disk() {
  if ! has full; then
    # A member that is down has no file open. The probe before the load has seen its folder.
    if has killed || has down; then require disk_to_fill; else require own_disk; fi
    takes_effect
    detach fill fault.full
  fi
  within 40 is_full || fail "$data still had room after 40 s"
}

# The file has no name, so its room comes back when this process ends, however it does.
fill() {
  exec 3>"$data/.$key"
  rm "$data/.$key"
  sign_in fault.full
  fallocate -l "$(df -Pk "$data" | awk 'END { printf "%.0f", $4 * 1024 }')" /proc/$$/fd/3 || true
  while has full; do
    cat /dev/zero >>/proc/$$/fd/3 || true
    sleep 1
  done
}

is_full() { [ "$(df -Pk "$data" | awk 'END { print $4 }')" -le 0 ]; }
is_unfilled() { [ -z "$(find /proc/[0-9]*/fd/3 -lname "*/.$key (deleted)" 2>/dev/null)" ]; }

# It writes nothing before the room is back. A server may rightly have stopped meanwhile.
free_disk() {
  has full || return 0
  for pid in $(living fault.full); do kill -s KILL -- "-$pid"; done
  (set +f && within 20 is_unfilled) || fail 'the file that fills the disk is still open'
  rm -f "$data/.$key"
  mv "$state/fault.full" "$state/fault.down"
}

undo_full_disk() {
  free_disk
  bring_up
}

is_still() {
  for pid in $(living fault.killed); do (set +f && cat "/proc/$pid/task/"*/stat) 2>/dev/null || true; done |
    awk '{ sub(/.*\) /, "") } $1 !~ /[TtZX]/ { n++ } END { exit n > 0 }'
}

# The files go while the member stands still, and it dies afterwards. It cannot tell the difference,
# and no supervisor starts it again meanwhile.
destroy() {
  [ -n "$(member)" ] || has full || fail 'the member is down, so nothing shows that store.host.data is its folder'
  # The folder was shown to be the member's before its disk was filled.
  has full || require data
  begin_kill
  # A process that waits for a stopped child's exec never stops, and writes nothing either.
  within 5 is_still || true
  : >"$state/destroyed"
  if [ "$1" = wipe ]; then wipe; else damage "${1#*-}"; fi
  finish_kill
}

wipe() {
  note wiping "$(cd "$data" && pwd -P)"
  while empty; do
    # A watchdog may replace a member that stands still, and the new one must not keep its files.
    if [ -z "$(member | grep -vFxf "$state/fault.killed" || true)" ]; then
      rm "$state/wiping"
      return
    fi
    begin_kill
    within 5 is_still || true
  done
  finish_kill
  fail "$data could not be emptied"
}

# A folder on which another disk is mounted cannot go, so it stays, empty.
empty() {
  find "$(cat "$state/wiping")/" ! -type d -delete || return 1
  find "$(cat "$state/wiping")/" -mindepth 1 -type d -delete 2>/dev/null || true
}

# No server may start on half of its files. But files that someone has put there since are not ours.
# A file that cannot be deleted must not keep the member stopped.
finish_wipe() {
  [ -e "$state/wiping" ] || return 0
  if lives fault.killed || [ -z "$(find "$(cat "$state/wiping")/" -type f -cnewer "$state/wiping")" ]; then
    empty || true
  fi
  rm "$state/wiping"
}

random_below() { od -An -N4 -tu4 /dev/urandom | awk -v n="$1" '{ printf "%.0f", $1 % n }'; }

# Takes a file at random, and a byte in it.
damage() {
  find "$data/" -type f -size +0 -name "${file:-*}" >"$state/files"
  [ -s "$state/files" ] || fail "$data has no file that matches ${file:-*}"
  path=$(sed -n "$(($(random_below "$(wc -l <"$state/files")") + 1))p" "$state/files")
  byte=$(random_below "$(wc -c <"$path")")
  if [ "$1" = truncate ]; then
    dd if=/dev/null of="$path" bs=1 seek="$byte" 2>/dev/null
  else
    flipped=$(printf %o $((255 - $(od -An -j "$byte" -N1 -tu1 "$path"))))
    printf %b "\\0$flipped" | dd of="$path" bs=1 seek="$byte" conv=notrunc 2>/dev/null
  fi
  echo "damaged $path at byte $byte"
}
