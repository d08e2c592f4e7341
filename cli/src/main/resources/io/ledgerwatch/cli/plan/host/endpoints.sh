#!/bin/sh
# What an endpoint stands for. The launcher and the member's host each work that out, and may differ.

authority() {
  text=${1#*://}
  printf '%s\n' "${text%%[/?;]*}"
}

port_of() { authority "$1" | sed -n 's/.*:\([0-9][0-9]*\)$/\1/p'; }

# An endpoint's addresses. Those of IPv6 have all eight groups, so that they can be compared as text.
resolve() {
  name=$(authority "$1" | sed 's/:[0-9]*$//; s/[][]//g')
  case $name in
    *:*) echo "$name" ;;
    *[!0-9.]*) getent ahosts "$name" 2>/dev/null ;;
    *) echo "$name" ;;
  esac | awk '
    { address = tolower($1); sub(/%.*/, "", address) }
    address ~ /:/ {
      zeros = ":"
      for (n = split(address, groups, ":"); n <= 8; n++) zeros = zeros "0:"
      sub(/::/, zeros, address)
      split(address, groups, ":")
      for (i = 1; i <= 8; i++) {
        sub(/^0+/, "", groups[i])
        address = (i > 1 ? address ":" : "") (groups[i] == "" ? 0 : groups[i])
      }
    }
    !seen[address]++ { print address }'
}
