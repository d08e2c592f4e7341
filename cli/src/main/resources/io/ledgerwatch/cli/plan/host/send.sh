#!/bin/sh
# shellcheck disable=SC2016,SC2154 # The launcher sets step, locates and program before this text.
# Runs on the launcher's machine, and prints what a shell on the member's host is to run. $1 is the
# member's endpoint, and $2 its number.
set -f
quoted() { printf "'%s'" "$(printf %s "$1" | sed "s/'/'\\\\''/g")"; }

others=${LEDGERWATCH_OTHERS:-${LEDGERWATCH_PEERS:-}}
known=
if $locates; then
  for one in "$1" $others; do
    for address in $(resolve "$one"); do known="$known $one=$address"; done
  done
fi

settings=
for setting in "endpoint=$1" "number=$2" "others=$others" "known=$known" \
  "run=${LEDGERWATCH_OWNER:-${LEDGERWATCH_RUN:-}}" "fault=${LEDGERWATCH_FAULT:-}" \
  "peers=${LEDGERWATCH_PEERS:-}" "peer_hosts=${LEDGERWATCH_PEER_HOSTS:-}" \
  "file=${LEDGERWATCH_FILE:-}" "millis=${LEDGERWATCH_MILLIS:-}" \
  "keep=${LEDGERWATCH_KEEP:-}" "expected=${LEDGERWATCH_EXPECTED:-}"; do
  settings="$settings ${setting%%=*}=$(quoted "${setting#*=}")"
done
printf 'program=%s\nexec sh -c "$program" ledgerwatch %s "$program" </dev/null\n' \
  "$(quoted "$settings
$program")" "$step"
