#!/bin/sh
# shellcheck disable=SC2034,SC2154 # The files of this folder are joined into one program.
# A table of our own drops only the member's traffic, and none on the loopback.

cuts='partition inbound outbound isolate bridge ring flapping'

served_ports() { commas "$port $other_ports $(fact serves | cut -d' ' -f2)"; }

# Matches one end of a packet: "saddr" or "daddr", and an address.
at() { case $2 in '*') ;; *:*) echo "ip6 $1 $2" ;; *) echo "ip $1 $2" ;; esac }

# A program on one of the plan's ports that is not listening now may come back.
served_places() {
  fact serves
  for one in $port $other_ports; do fact serves | grep -q " $one\$" || echo "* $one"; done
}

# Takes the member's end of the packets, "s" or "d", the other end, and what happens to them.
chains() {
  echo "chain server_$1 {"
  served_places | while read -r address number; do echo "$(at "$1addr" "$address") tcp $1port $number $3"; done
  echo '}'
  # A user that runs nothing else makes only the member's calls, however briefly each is open.
  called=
  ! is_fact shared || called="tcp $2port @called"
  echo "chain caller_$1 { tcp $1port != { $(served_ports) } $called meta skuid { $(commas "$(fact user)") } $3; }"
}

# Takes a name, the rules for what comes in and for what goes out, and what happens to those packets.
table() {
  has "$1" && return
  # A peer that is not called now may be called later, on a port like the member's own.
  note "fault.$1" "table inet ${key}_$1 {
    set called { type inet_service; elements = { $(commas "$(served_ports | tr , ' ') $(fact calls)") }; }
    $(chains d s "${4:-counter drop}")
    $(chains s d "${4:-counter drop}")
    chain input {
      type filter hook input priority -10; iif lo accept
      $2
    }
    chain output {
      type filter hook output priority -10; oif lo accept
      $3
    }
  }"
  takes_effect
  nft -f "$state/fault.$1"
  # A member that does nothing may have no traffic to lose.
  { has killed || has paused || has down || is_cut_besides "$1"; } && return
  case $1 in
    # Two standbys may have nothing to say to each other.
    bridge | ring) within 5 has_caught "$1" || outcome=$no_traffic ;;
    *)
      within 20 has_caught "$1" || { has full && ! is_up; } ||
        fail 'the firewall met no packet of the member in 20 s, so the fault had no effect'
      ;;
  esac
}

# Takes a name, whether it is for what comes in and what goes out, and what happens to those packets.
cut_all() {
  require firewall
  table "$1" "${2:+jump server_d; jump caller_d}" "${3:+jump server_s; jump caller_s}" "${4:-}"
}

# Members may talk over another network than that of their endpoints. An address that this host has
# too, as that of Docker's bridge, leads to no peer.
peer_addresses() {
  {
    for peer in $peers; do addresses_of "$peer"; done
    echo "$peer_hosts" | tr ' ' '\n'
  } | grep . | grep -Ev "$loopback" | grep -vFx "$(host_addresses | grep . || echo none)" | sort -u
}

# Cuts the member off from $peers. With a second argument, it also loses all but its clients.
cut_peers() {
  require peers
  inward=${2:+jump caller_d;} outward=${2:+jump caller_s;}
  for address in $(peer_addresses); do
    inward="$inward $(at saddr "$address") jump server_d; $(at saddr "$address") jump caller_d;"
    outward="$outward $(at daddr "$address") jump server_s; $(at daddr "$address") jump caller_s;"
  done
  table "$1" "$inward" "$outward"
}

# The watcher adds the ports that the member begins to call while a table is in force.
follow_calls() {
  tables=$(for name in $cuts loss slow; do ! has "$name" || echo "$name"; done)
  if [ -z "$tables" ] || ! is_fact shared; then return; fi
  calls=$(traffic "$(pids | paste -sd' ')" | grep ^calls | grep -vFx "$facts") || return 0
  for name in $tables; do
    addition="add element inet ${key}_$name called { $(commas "$(echo "$calls" | cut -d' ' -f2)") }"
    echo "$addition" >>"$state/fault.$name"
    ! has_table "$name" || nft "$addition"
  done
  add_facts "$calls"
  note member "$facts"
}

is_cut_besides() {
  for other in $cuts; do [ "$other" != "$1" ] && has "$other" && return; done
  return 1
}

has_table() { nft list table inet "${key}_$1" >/dev/null 2>&1; }
has_rules() { nft list chain inet "${key}_$1" input 2>/dev/null | grep -q 'iif'; }
has_caught() { nft list table inet "${key}_$1" 2>/dev/null | grep -q 'packets [1-9]'; }

# Adding a table that exists changes nothing, so this succeeds whether or not it does.
drop_table() { nft "add table inet ${key}_$1; delete table inet ${key}_$1"; }

remove() {
  has "$1" || return 0
  drop_table "$1"
  rm "$state/fault.$1"
}

# Ends every cut but those of the steps in $keep.
heal() {
  for cut in $cuts; do
    case " $keep " in *[\ -]"$cut "*) ;; *) remove "$cut" ;; esac
  done
}

heal_all() { keep='' && heal; }
undo_packet_loss() { remove loss; }

flap() {
  sign_in flapper
  while sleep 1 && lock && has flapping && is_signed_in flapper; do
    if has_table flapping; then drop_table flapping; else nft -f "$state/fault.flapping"; fi
    unlock
  done
  tidy
}

# The table hands the member's packets to a program, which lets each go on after the delay.
slow() {
  require queue
  if has delayer; then
    takes_effect
    [ "$millis" -le "$(cat "$state/millis")" ] || note millis "$millis"
    return
  fi
  note millis "$millis"
  detach delay fault.delayer
  within 20 has_table slow || fail 'the program that delays packets did not start'
  cut_all slow yes yes 'counter jump held'
}

delay() {
  sign_in fault.delayer
  exec perl -e "$delayer" "${key}_slow" "$state/millis"
}

undo_slow() {
  has delayer || return 0
  # Once no more packets come, the program lets go of those that it holds.
  if nft flush chain inet "${key}_slow" held 2>/dev/null; then sleep 0.1; fi
  signal TERM fault.delayer
  within 5 is_gone fault.delayer || signal KILL fault.delayer
  drop_table slow
  rm -f "$state/fault.slow" "$state/fault.delayer"
}
