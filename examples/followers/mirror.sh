#!/bin/sh
# Two etcd clusters of one member each, and `etcdctl make-mirror` from the first to the second.
set -eu
# shellcheck source=examples/followers/common.sh
. "$(dirname "$0")/common.sh"

# start_etcd NAME PORT PEER_PORT
start_etcd() {
  start "$1" etcd --name "$1" --data-dir "$WORK/$1" --initial-cluster "$1=http://127.0.0.1:$3" \
    --listen-client-urls "http://127.0.0.1:$2" --advertise-client-urls "http://127.0.0.1:$2" \
    --listen-peer-urls "http://127.0.0.1:$3" --initial-advertise-peer-urls "http://127.0.0.1:$3" \
    --heartbeat-interval 20 --election-timeout 200
  await etcdctl --endpoints "127.0.0.1:$2" endpoint health
}

start_mirroring() {
  start make-mirror etcdctl --endpoints "127.0.0.1:$source_port" make-mirror \
    --prefix ledgerwatch/ --dest-prefix ledgerwatch/ "127.0.0.1:$follower_port"
}

set_up() {
  start_etcd source "$source_port" "$source_peer"
  start_etcd mirror "$follower_port" "$follower_peer"
  start_mirroring
}

# On each start make-mirror copies every key again, one at a time, and then follows the changes.
fault_restart() {
  stop KILL make-mirror
  sleep 1
  start_mirroring
}

revision() {
  etcdctl --endpoints "127.0.0.1:$follower_port" get nothing -w fields | grep '"Revision"'
}

is_idle() { [ "$(revision)" = "$(sleep 0.5 && revision)" ]; }

# The mirror goes back to a backup of a moment ago. make-mirror reconnects and notices nothing.
fault_restore() {
  signal STOP mirror
  cp -R "$WORK/mirror" "$WORK/backup"
  signal CONT mirror
  sleep 1
  # A call that is under way would fail and end make-mirror, so it is left to run out of work.
  signal STOP source
  await is_idle
  stop KILL mirror
  rm -r "$WORK/mirror"
  mv "$WORK/backup" "$WORK/mirror"
  start_etcd mirror "$follower_port" "$follower_peer"
  signal CONT source
}

# The next transfer on that account will overwrite the edit.
fault_edit() {
  etcdctl --endpoints "127.0.0.1:$follower_port" put ledgerwatch/account/0000000007 12345
}

main "$@"
