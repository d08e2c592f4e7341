#!/bin/sh
# shellcheck disable=SC2034,SC2154 # The files of this folder are joined into one program.
# Which host and which processes are the member's. $facts holds what is known, and is kept in the note
# `member` for as long as any fault is in force. Each line is one of:
#   own ADDRESS, foreign ADDRESS  an address of the member's endpoint, or of another member's
#   direct                        the endpoint is an address and port of this very host
#   place ADDRESS PORT            where it listens on the endpoint's port or on one of other_ports
#   activator PID                 holds such a socket only to hand it on, as systemd does
#   serves ADDRESS PORT, calls PORT, user UID
#   shared                        its user runs other programs too
facts=
plain_port=$(port_of "$endpoint")
port=${port:-$plain_port}

fact() { echo "$facts" | sed -n "s/^$1 //p"; }
is_fact() { echo "$facts" | grep -qx "$1"; }
add_facts() { facts=$(printf '%s\n' "$facts" "$1" | grep . | sort -u); }

loopback='^(127\.|0:0:0:0:0:0:0:1$)'

host_addresses() {
  {
    awk '$1 == "|--" { last = $2 } /32 host LOCAL/ { print last }' /proc/net/fib_trie
    cut -d' ' -f1 /proc/net/if_inet6 2>/dev/null | sed -E 's/..../:&/g; s/:0{1,3}/:/g; s/^://'
  } | grep -Ev "$loopback|^fe80:" | sort -u
}

has_address() { grep -qFx "$(host_addresses | grep . || echo none)"; }

# The addresses at which the launcher reaches an endpoint.
told() { for pair in $known; do [ "${pair%=*}" != "$1" ] || echo "${pair##*=}"; done; }
addresses_of() { { told "$1" && resolve "$1"; } | sort -u; }

# How surely this host is an endpoint's. The launcher's address is worth more than the host's own idea
# of a name. Debian gives a host's own name an address on the loopback.
claim() {
  if told "$1" | has_address; then
    echo 2
  elif resolve "$1" | has_address ||
    { resolve "$1" | grep -qE "$loopback" && told "$1" | grep -qEv "$loopback"; }; then
    echo 1
  else
    echo 0
  fi
}

locate() {
  add_facts "$(
    addresses_of "$endpoint" | sed 's/^/own /'
    for other in $others; do addresses_of "$other" | sed 's/^/foreign /'; done
    if [ "$port" = "$plain_port" ] && told "$endpoint" | has_address; then echo direct; fi
  )"
}

# The member's sockets on the given ports: pid, address, port and inode. A socket on another address
# than the endpoint's counts only if nothing better can, as behind a published port, and is a guess.
listening() {
  sockets | facts=$facts awk -v main="$port" -v ports=" $* " '
    BEGIN {
      for (n = split(ENVIRON["facts"], lines, "\n"); n > 0; n--) {
        fact[lines[n]]
        if (split(lines[n], words, " ") && words[1] == "place") placed[words[3]]
      }
    }
    $2 != "0A" || !index(ports, " " $4 " ") || ("activator " $1) in fact { next }
    $3 == "*" || ("own " $3) in fact || ("place " $3 " " $4) in fact {
      print $1, $3, $4, $7
      found[$4]
      next
    }
    !(("foreign " $3) in fact || $4 in placed || ($4 == main && "direct" in fact)) {
      guesses[$1 " " $3 " " $4 " " $7] = $4
    }
    END { for (one in guesses) if (!(guesses[one] in found)) print one, "guess" }'
}

# shellcheck disable=SC2086 # A list of numbers.
places() { listening $port $other_ports; }
member() { family "$(places | cut -d' ' -f1 | paste -sd' ')"; }
pids() { member | cut -d@ -f1; }

# A program on one of other_ports may be back without the server.
is_up() { [ -n "$(listening "$port")" ]; }

# A server that was handed its socket has LISTEN_FDS among its variables: see sd_listen_fds(3).
activators() {
  places | while read -r pid _ _ inode _; do
    handed=$(tr '\0' '\n' <"/proc/$pid/environ" | grep -c ^LISTEN_FDS= || true)
    echo "$pid $inode $handed $(cat "/proc/$pid/comm")"
  done 2>/dev/null | awk '
    $3 { handed[$2] }
    !$3 { holder[$1 " " $2] = $4 }
    END {
      for (one in holder) {
        split(one, words, " ")
        if (words[2] in handed || holder[one] == "systemd") print "activator", words[1]
      }
    }'
}

# The ports that the given pids serve and call. A call counts even while it is unanswered.
traffic() {
  sockets | users=" $(fact user | paste -sd' ') " awk -v own=" $* " '
    !index(own, " " $1 " ") { if (index(ENVIRON["users"], " " $6 " ")) print "shared"; next }
    $2 == "0A" { print "serves", $3, $4; served[$4]; next }
    { other[$4 " " $5] }
    END { for (one in other) if (split(one, ports, " ") && !(ports[1] in served)) print "calls", ports[2] }'
}

# Adds what can be seen of the member now, and fails if none of its programs listens.
identify() {
  add_facts "$(activators)"
  found=$(places)
  [ -n "$found" ] || return 1
  unclear=$(echo "$found" | sort -n | awk '
    $5 == "guess" && !seen[$2, $3]++ { if ($3 in first && first[$3] != $1) print $3; first[$3] = $1 }')
  [ -z "$unclear" ] || return 1
  own=$(family "$(echo "$found" | cut -d' ' -f1 | paste -sd' ')" | cut -d@ -f1 | paste -sd' ')
  add_facts "$(
    echo "$found" | awk '{ print "place", $2, $3 }'
    for pid in $own; do echo "/proc/$pid/status"; done | xargs cat 2>/dev/null |
      awk '/^Uid:/ { print "user", $3; if ($3 == 0 || $3 == 65534) print "shared" }'
  )"
  add_facts "$(traffic "$own")"
}

unidentified() {
  if [ -n "${unclear:-}" ]; then
    echo "a way to tell which of several programs on port $(commas "$unclear") is $endpoint"
  else
    echo "a process that listens on port $port for $endpoint; see store.host.port"
  fi
}

# The other members that listen on this host.
neighbours() {
  listeners=$(sockets | awk -v own=" $(pids | paste -sd' ') " '
    $2 == "0A" && !index(own, " " $1 " ") { print $3, $4 }')
  for other in $others; do
    {
      addresses_of "$other"
      if { addresses_of "$other" | has_address || addresses_of "$other" | grep -qE "$loopback"; } &&
        ! fact place | grep -qFx "* $(port_of "$other")"; then
        echo '*'
      fi
    } | sed "s/\$/ $(port_of "$other")/" | grep -qFx "${listeners:-none}" && echo "$other"
  done
  true
}
