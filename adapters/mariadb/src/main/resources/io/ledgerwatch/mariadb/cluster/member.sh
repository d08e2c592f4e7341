#!/bin/sh
# Runs one Galera node in the folder $0. Arguments: the folder of MariaDB's tools, the folder of the
# cluster's keys, the ports PORT:FRONT if there is a relay, then the server and its options.
#
# A node must not choose by itself between joining and founding a cluster. So it writes its position
# to waiting.PID, and waits until the class Operator has written "join" or "found" to go.PID.
# A file stop.PID kills the server, after which the node waits again.
set -eu
dir=$0 tools=$1 keys=$2 hop=$3 server=$4
shift 4
cd "$dir"
chmod 700 .
mkdir -p bin tmp
: >my.cnf
# This folder, by a name with no colon: PATH and tmpdir are lists, which a colon would split.
here=/proc/$$/cwd
set -- --defaults-file="$dir/my.cnf" --user="$(id -un)" --datadir="$dir/data" --tmpdir="$here/tmp" "$@"

# State transfers use MariaDB's own rsync script, with two of its programs replaced. Started as root,
# the rsync daemon would become nobody, who cannot write here; it would let anyone in; and sync would
# flush the whole machine.
cat >bin/wsrep_sst_rsync_local <<'END'
#!/usr/bin/env bash
IFS=: read -r USER RSYNC_PASSWORD <"$RSYNC_SECRETS"
export USER RSYNC_PASSWORD
rsync() {
  if [ "$1" = --daemon ]; then
    [ "$UID" != 0 ] || set -- "$@" --dparam=uid=0 --dparam=gid=0
    exec rsync "$@" --dparam=authusers=ledgerwatch --dparam=secretsfile="$RSYNC_SECRETS"
  fi
  command rsync "$@"
}
sync() { :; }
export -f rsync sync
set -o pipefail
wsrep_sst_rsync "$@" | while read -r line; do
  # A folder that is a disk of its own can lose power, so what has arrived is synced before it is used.
  ! mountpoint -q "${0%/bin/*}" || command sync -f "$0"
  echo "$line"
done
END
chmod +x bin/wsrep_sst_rsync_local
PATH=$here/bin:$tools:$PATH
export RSYNC_SECRETS="$keys/rsync.secrets"

# Peers dial the port on which a node says it listens, which would go round the relay at FRONT. So the
# node listens on FRONT too, at another address, and the relay's connections to PORT are led there.
if [ "$hop" ]; then
  setpriv --pdeathsig KILL socat "TCP-LISTEN:${hop%:*},bind=127.0.0.1,reuseaddr,fork,nodelay" \
    "TCP:127.0.0.2:${hop#*:},nodelay" 2>/dev/null &
fi

# A setting that the server refuses must end the run at once, not be tried for ever.
if [ ! -d data ] && ! "$server" "$@" --help --verbose >/dev/null 2>options.log; then
  tail -n 1 options.log | tee refused
  exit 2
fi

install() {
  TMPDIR=$here/tmp mariadb-install-db --no-defaults --datadir="$dir/data" --skip-test-db --skip-name-resolve \
    --auth-root-socket-user="$(id -un)" --extra-file="$keys/login.sql" --innodb-log-file-size=8M >install.log 2>&1 ||
    { cat install.log && exit 1; }
}

# A node that is killed during a state transfer has no grastate.dat worth the name, and starts empty.
recover() {
  position=00000000-0000-0000-0000-000000000000:-1
  if grep -qs '^uuid: .*[1-9a-f]' data/grastate.dat; then
    "$server" "$@" --wsrep-recover >recover.log 2>&1 || { cat recover.log && exit 1; }
    position=$(sed -n 's/.*WSREP: Recovered position: *//p' recover.log)
  else
    rm -rf data
    mkdir data
  fi
}

# An upgrade asks for a normal shutdown.
running=''
trap '[ -z "$running" ] || { kill -s TERM "$running" && wait "$running"; } || :; exit 0' USR1

while :; do
  rm -f waiting.* go.* stop.*
  recover "$@"
  echo "$position" >position && mv position waiting.$$
  until [ -s go.$$ ]; do sleep 0.1; done
  read -r order <go.$$
  echo "ledgerwatch: at $position, told to $order"
  new=
  if [ "$order" = found ]; then
    new=--wsrep-new-cluster
    if [ -f data/grastate.dat ]; then
      sed -i 's/^safe_to_bootstrap: 0/safe_to_bootstrap: 1/' data/grastate.dat
    else
      install
    fi
  fi
  status=0
  rm -f data/server.sock
  setpriv --pdeathsig KILL "$server" "$@" --wsrep-start-position="$position" $new &
  running=$!
  while kill -0 $running 2>/dev/null; do
    [ ! -f stop.$$ ] || kill -s KILL $running || :
    sleep 0.2
  done
  wait $running || status=$?
  running=''
  [ ! -f stop.$$ ] || status=1
  # Galera ends a node on purpose when it cannot join, and expects its service to be restarted.
  case $status in
    1 | 134) echo "ledgerwatch: the server gave up with status $status, and is started again" ;;
    *) exit "$status" ;;
  esac
  sleep 1
done
