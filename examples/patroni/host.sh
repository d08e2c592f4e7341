#!/bin/sh
# One action on one host of a Patroni cluster, as root. It needs curl, jq, iproute2 and procps.
set -eu

# Every member and every etcd server. Ledgerwatch must run on none of them.
peers='192.0.2.1 192.0.2.2 192.0.2.3 192.0.2.4'
port=8008
data=/var/lib/postgresql/patroni
# Each line starts with the local time, as in 2027-01-31 23:59:59.
logs='/var/log/postgresql/*.log'

# Add your REST API's login or certificate here.
rest() {
  path=$1
  shift
  curl -sS --fail-with-body --max-time 50 "$@" "http://127.0.0.1:$port/$path"
}

family() {
  echo "$1"
  for child in $(pgrep -P "$1"); do family "$child"; done
}

# Patroni is whoever listens on its port. The server is no child of it, and works in its folder.
processes() {
  for pid in $(ss -Hltnp "sport = :$port" | sed -n 's/.*pid=\([0-9]*\).*/\1/p'); do family "$pid"; done
  server=$(head -1 "$data/postmaster.pid" 2>/dev/null) || return 0
  [ "$(readlink "/proc/$server/cwd")" != "$(realpath "$data")" ] || family "$server"
}

# One of them may have ended meanwhile.
signal() { processes | xargs -r kill -s "$1" || true; }

case $1 in
  kill)
    signal STOP
    signal KILL
    ;;
  restart) systemctl start patroni ;;
  pause) signal STOP ;;
  resume) signal CONT ;;
  isolate) for peer in $peers; do ip route replace blackhole "$peer"; done ;;
  heal) for peer in $peers; do ip route flush type blackhole exact "$peer"; done ;;
  failover)
    rest cluster | jq '{leader: .members[] | select(.role == "leader").name}' | rest switchover -d @-
    ;;
  reinit)
    # Patroni clones no leader.
    rest primary >/dev/null 2>&1 || rest reinitialize -d '{"force": true}'
    ;;
  ready)
    # This one runs. All are on one timeline and nearly level, and one may be promoted.
    rest health >/dev/null
    synchronous=$(rest config | jq '.synchronous_mode | IN(true, "on", "quorum")')
    rest cluster | jq -ne --argjson synchronous "$synchronous" 'input.members
      | length >= 3 and any(.role == "leader") and (map(.timeline) | unique | length == 1)
        and all(.state | IN("running", "streaming")) and all((.lag // 0) < 16777216)
        and (any(.role | IN("sync_standby", "quorum_standby")) or ($synchronous | not))'
    ;;
  logs)
    # shellcheck disable=SC2086 # It is a pattern.
    awk -v since="$(date -d "@$2" '+%F %T')" '/^[0-9][0-9][0-9][0-9]-/ && $0 >= since' $logs | sort -s -k1,2
    ;;
  *)
    echo "host.sh: there is no action $1" >&2
    exit 2
    ;;
esac
