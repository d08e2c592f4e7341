#!/bin/sh
# shellcheck disable=SC2154 # The files of this folder are joined into one program.
# The host's processes and sockets. A process is written pid@beginning, since a pid is used again.

# A line for each TCP socket that a process holds: pid, state, own address, own port, other port,
# user and inode. The state 0A is that of a listener, and the address * stands for all.
sockets() {
  {
    cat /proc/net/tcp /proc/net/tcp6 || true
    set +f
    # shellcheck disable=SC2012 # It only shows the links' targets, and is everywhere.
    ls -l /proc/[0-9]*/fd /proc/self/fd || true
  } 2>/dev/null | awk '
    function number(hex, i, n) {
      for (i = 1; i <= length(hex); i++) n = 16 * n + index("123456789ABCDEF", substr(hex, i, 1))
      return n
    }
    function port(place) { return number(substr(place, index(place, ":") + 1)) }
    # The kernel prints words of four bytes, the last byte first.
    function byte(hex, i) { return number(substr(hex, 8 * int(i / 4) + 7 - 2 * (i % 4), 2)) }
    function address(hex, i, text) {
      sub(/:.*/, "", hex)
      sub(/^0000000000000000FFFF0000/, "", hex)
      if (hex ~ /^0*$/) return "*"
      if (length(hex) == 8) return byte(hex, 0) "." byte(hex, 1) "." byte(hex, 2) "." byte(hex, 3)
      for (i = 0; i < 16; i += 2) text = text sprintf(":%x", 256 * byte(hex, i) + byte(hex, i + 1))
      return substr(text, 2)
    }
    $1 ~ /^[0-9]+:$/ {
      known["socket:[" $10 "]"] = $4 " " address($2) " " port($2) " " port($3) " " $8 " " $10
    }
    /^\/proc\/.*:$/ { split($0, path, "/"); pid = path[3] }
    $NF in known && pid != "self" { print pid, known[$NF] }'
}

# A line for each living process: pid, parent, state, and when it began.
processes() {
  (set +f && cat /proc/[0-9]*/stat) 2>/dev/null |
    awk '{ pid = $1; sub(/.*\) /, "") } $1 != "Z" { print pid, $2, $1, $20 }'
}

# The given pids and all processes below them.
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

# The processes above the given ones that are not stopped, each after the word "above".
running_above() {
  processes | awk -v given=" $* " '
    { parent[$1] = $2; stands[$1] = $3 == "T"; name[$1] = $1 "@" $4 }
    END {
      for (pid in parent) if (index(given, " " name[pid] " "))
        for (up = parent[pid]; up in parent && !seen[up]++; up = parent[up])
          if (!stands[up] && !index(given, " " name[up] " ")) print "above", name[up]
    }'
}

# Of the processes in a note, the pids of those that still live. It also takes a pattern for their
# state, and the word that stands before each.
living() {
  processes | awk -v file="$state/$1" -v states="${2:-.}" -v word="${3:+$3 }" '
    BEGIN { while ((getline one <file) > 0) wanted[one] }
    (word $1 "@" $4) in wanted && $3 ~ states { print $1 }'
}

lives() { [ -n "$(living "$@")" ]; }
is_gone() { ! lives "$@"; }

signal() {
  sent=$1
  shift
  for pid in $(living "$@"); do kill -s "$sent" "$pid" 2>/dev/null || true; done
}
