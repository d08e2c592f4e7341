#!/bin/sh
# What the pipelines here share. Each script defines set_up and its faults, and then calls main.
#
#   SCRIPT PLAN [options of `ledgerwatch run`]   starts the pipeline, runs the plan, and stops both
#   SCRIPT FAULT                                 is what the plan's [store.commands] call
#
# The plans use the ports 25001 to 25004. PORTS="A B C D" chooses others.
# With VERB=campaign, the plan and the options are those of `ledgerwatch campaign`.
here=$(CDPATH='' cd -- "$(dirname -- "$0")" && pwd)
ledgerwatch=${PROGRAM:-$here/../../ledgerwatch}
[ -x "$ledgerwatch" ] || ledgerwatch=$here/../../bin/ledgerwatch
# shellcheck disable=SC2034 # Only etcd has peer ports.
read -r source_port follower_port source_peer follower_peer <<EOF
${PORTS:-25001 25002 25003 25004}
EOF

# start NAME COMMAND...: runs a program in the background, with its output in $WORK/NAME.log.
start() {
  name=$1
  shift
  "$@" >>"$WORK/$name.log" 2>&1 </dev/null &
  echo $! >"$WORK/$name.pid"
}

# build PROJECT [OPTION]: builds a Maven project of this folder, which may be read-only, in $WORK/build.
build() {
  cp -R --no-preserve=mode "$here/$1" "$WORK/build"
  mvn -B -q -f "$WORK/build/pom.xml" ${2:+"$2"} compile
}

signal() { kill "-$1" "$(cat "$WORK/$2.pid")"; }

# A process that has ended may linger as a zombie, which holds no port and no file.
# Its first thread can be one while the others still run.
has_ended() { ! ps -L -o stat= -p "$(cat "$WORK/$1.pid")" | grep -q '^[^Z]'; }

# stop SIGNAL NAME
stop() {
  has_ended "$2" || signal "$1" "$2"
  await has_ended "$2"
}

await() {
  tries=0
  until "$@" >"$WORK/await.txt" 2>&1; do
    tries=$((tries + 1))
    if [ $tries = 600 ]; then
      echo "gave up waiting for: $*" >&2
      tail -n 5 "$WORK"/await.txt "$WORK"/*.log >&2
      exit 2
    fi
    sleep 0.1
  done
}

tear_down() {
  for file in "$WORK"/*.pid; do
    # On QUIT, PostgreSQL ends all of its processes at once.
    if [ -f "${file%.pid}/PG_VERSION" ]; then how=QUIT; else how=KILL; fi
    [ ! -f "$file" ] || stop $how "$(basename "$file" .pid)"
  done
  rm -rf "$WORK"
}

main() {
  if [ -n "${PIPELINE:-}" ]; then
    "fault_$1"
    exit
  fi
  plan=${1:?"usage: $0 PLAN [options of ledgerwatch run]"}
  shift
  PIPELINE=$here/$(basename "$0")
  WORK=$(mktemp -d)
  export PIPELINE WORK
  trap tear_down EXIT
  trap 'exit 3' HUP INT TERM
  sed "s/:25001\"/:$source_port\"/; s/:25002\"/:$follower_port\"/" "$plan" >"$WORK/plan.toml"
  set_up
  "$ledgerwatch" "${VERB:-run}" "$WORK/plan.toml" "$@" &
  run=$!
  trap 'kill $run; wait $run; exit' HUP INT TERM
  wait $run
}

# sql PORT STATEMENT
sql() { psql -XAtq -v ON_ERROR_STOP=1 -h 127.0.0.1 -U postgres -p "$1" -c "$2"; }

# start_postgres NAME PORT: a new server with Ledgerwatch's three tables.
start_postgres() {
  bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
  PATH=$PATH:$bin
  mkdir "$WORK/$1"
  as='env'
  if [ "$(id -u)" = 0 ]; then # PostgreSQL refuses to run as root.
    as='setpriv --reuid=65534 --regid=65534 --clear-groups'
    chmod 711 "$WORK"
    chown 65534 "$WORK/$1"
  fi
  $as initdb -D "$WORK/$1" -U postgres -A trust --no-sync >"$WORK/$1.log" 2>&1
  # shellcheck disable=SC2086 # $as is several words.
  start "$1" $as postgres -D "$WORK/$1" -h 127.0.0.1 -p "$2" -k '' -c wal_level=logical \
    -c max_slot_wal_keep_size=4GB -c wal_retrieve_retry_interval=200ms -c lc_messages=C
  await sql "$2" 'SELECT 1'
  sql "$2" "$(cat "$here/tables.sql")"
}
