#!/bin/sh
# shellcheck disable=SC2154 # The files of this folder are joined into one program.
# What this host lacks for each kind of fault. A function prints nothing if it lacks nothing.

missing() { for tool in "$@"; do command -v "$tool" >/dev/null || echo "the program $tool"; done; }

lack_any() {
  [ "$(id -u)" = 0 ] || echo 'root; put sudo at the end of store.commands.via'
  [ -w /run ] || echo 'a /run that can be written'
  [ -n "$port" ] || echo "a port in the endpoint $endpoint, or store.host.port"
  missing awk flock setsid | grep . || lack_right_host
}

# Behind a tunnel or a published port no address is the host's own, so only another member's counts.
# The probe then says `unplaced`, and the launcher finds out by the member's callers.
lack_right_host() {
  ours=$(claim "$endpoint")
  if [ "$ours" = 2 ] || { [ "$ours" = 0 ] && resolve "$endpoint" | grep -qE "$loopback"; }; then return; fi
  for other in $others; do
    [ "$(claim "$other")" -le "$ours" ] ||
      echo "a store.commands.via that leads to $endpoint: it leads to $other"
  done
}

lack_signals() {
  ! pids | grep -qx 1 || echo 'a member that is not the first process of its container'
}

# Two members of one host talk over its loopback, and no rule can tell their calls apart.
lack_firewall() {
  missing nft | grep . && return
  nft list tables >/dev/null 2>&1 || echo 'the right to change the firewall (NET_ADMIN)'
  neighbours | sed 's/.*/a network of its own, which it shares with &/'
}

lack_peers() {
  lack_firewall | grep . && return
  for peer in $peers; do
    addresses_of "$peer" | grep -qEv "$loopback" || echo "an address of its own for $peer"
  done
}

lack_queue() {
  { lack_firewall && missing perl; } | grep . && return
  perl -e "$delayer" "${key}_slow" 2>/dev/null ||
    echo 'the kernel modules nfnetlink_queue, nft_compat and xt_NFQUEUE'
}

# Whether one of the pids on the input has opened a file in $folder itself, with the given right. It
# may have inherited its output and its working folder.
opens_file() {
  while read -r pid; do
    find "/proc/$pid/fd" -type l ! -name '[012]' -perm "-u+$1" -exec readlink {} + 2>/dev/null || true
  done | folder=$folder/ awk 'index($0, ENVIRON["folder"]) == 1 { n++ } END { exit !n }'
}

uses_folder() { pids | opens_file r || pids | opens_file w; }

other_servers() {
  sockets | awk -v own=" $(pids | paste -sd' ') " '
    $2 == "0A" && !index(own, " " $1 " ") && !seen[$1]++ { print $1 }'
}

# A mistake in the plan must not cost another program its files.
lack_data() {
  user=$(fact user | sort -n | head -1)
  folder=$(cd "$data" 2>/dev/null && pwd -P) && within 5 uses_folder &&
    [ -z "$(find "$folder/" -mindepth 1 ! -user "$user" ! -name lost+found 2>/dev/null | head -1)" ] &&
    ! other_servers | opens_file w ||
    echo "a store.host.data that is the member's own folder: it must use $data, own all in it," \
      'and be the only server that writes there'
}

lack_own_disk() { lack_data | grep . || lack_disk_to_fill; }

# An overlay, a subvolume or a dataset has a device number of its own, but the same free room as its
# disk. A write may fall between the two readings, so there are several.
shares_room() {
  [ "$(stat -c %d "$data/")" != "$(stat -c %d "$1")" ] || return 0
  for _ in 1 2 3 4 5 6 7 8; do stat -f -c '%a %S' "$data/" "$1" | paste -sd' '; done |
    awk '$1 * $2 == $3 * $4 { same++ } END { exit !same }'
}

lack_disk_to_fill() {
  missing fallocate
  ! shares_room / || echo "a file system for $data other than the host's root"
  ! shares_room /run || echo "a file system for $data other than that of /run"
}

require() {
  lacked=$("lack_$1" | sed -n 1p)
  [ -z "$lacked" ] || fail "this host lacks $lacked"
}

# The port of each caller that has an open connection to the member's port.
callers() {
  cat /proc/net/tcp /proc/net/tcp6 2>/dev/null | awk -v port="$(printf ':%04X$' "$port")" '
    $4 == "01" && $2 ~ port { print "caller", substr($3, index($3, ":") + 1) }'
}

probe() {
  lack_any | sed 's/^/lacks any /' | grep . && return
  locate
  if ! within 20 identify; then
    echo "lacks any $(unidentified)"
    return
  fi
  names=$(for pid in $(pids); do cat "/proc/$pid/comm" 2>/dev/null || true; done | sort -u | paste -sd' ')
  echo "member $names, on the ports $(served_ports)"
  [ "$(claim "$endpoint")" = 2 ] || echo unplaced
  listening "$port" | sed "s/.* .* .* \([0-9][0-9]*\).*/socket $(cat /proc/sys/kernel/random/boot_id) \1/"
  for need in signals firewall peers queue ${data:+data own_disk}; do
    "lack_$need" | sed "s/^/lacks $need /"
  done
}
