#!/bin/sh
# Runs one server of a throwaway cluster, as the launcher orders.
#
# Arguments: the control folder, the server's name, the server's own folder, and the folder of the
# programs if the plan names one.
# NAME.orders holds a generation, an action and, for a clone, the primary's port and data folder.
# Data of another generation is never started: it is replaced, by initdb or by a clone.
# NAME.holds tells the launcher which generation this server has.
control=$1 name=$2 home=$3
data=$home/data next=$home/next
server=''
bin='' release='' segment_mb='' here='' shared='' patroni=''
# It sets bin, release and segment_mb, and here and shared: the two folders as the server reaches them.
# It defines own, and two functions that replace their shell: unprivileged and gate.
# shellcheck source=/dev/null
. "$control/environment.sh"
bin=${4:-$bin}
# A standby's receiver and the subscriber's worker log in with it too.
read -r PGPASSWORD <"$control/password"
login=$(dirname "$(readlink "$control/password")")
read -r verifier <"$login/verifier"
export PGPASSWORD PGCONNECT_TIMEOUT=3 LC_ALL=C

run() { (unprivileged "$@"); }

read_orders() { read -r generation action port source <"$control/$name.orders"; }

tell_held() {
  echo "$held" >"$control/$name.holds.new" && mv "$control/$name.holds.new" "$control/$name.holds"
}

# It asks the shell's own list of jobs. The id of a server that has ended may be a stranger's by now.
serving() {
  jobs -l >"$control/$name.jobs"
  while read -r job; do
    case $job in *" $server Running"*) return 0 ;; esac
  done <"$control/$name.jobs"
  return 1
}

# Takes the signal for the server. QUIT is an immediate shutdown, which is a crash.
stop() {
  # A server that is only just starting still ignores the signal.
  while [ -n "$server" ] && serving; do
    kill -s "$1" "$server"
    sleep 0.1
  done
  server=''
}

create() {
  run "$bin/initdb" --no-sync --wal-segsize="$segment_mb" -D "$here/next" -U admin -A reject -E UTF8 \
    --locale=C >/dev/null || return
  {
    cat "$control/$name.sql"
    printf "ALTER ROLE %s PASSWORD '%s'\n" admin "$verifier" postgres "$verifier"
  } | run "$bin/postgres" --single -F -D "$here/next" -c exit_on_error=on \
    -c log_min_error_statement=panic postgres >/dev/null || return
  if [ "$name" = subscriber ]; then
    # Each new subscriber starts far above the last, so that no position is used twice.
    echo >>"$control/subscriber.lives"
    run "$bin/pg_resetwal" -D "$here/next" \
      -l "$(printf '00000001%08X00000010' $((($(wc -l <"$control/subscriber.lives") - 1) * 4096)))"
  fi
}

# A base backup has no replication slots. They are copied from the primary's folder, with the WAL
# and the decoder's snapshots that they need, so that this member has them if it is promoted.
clone() {
  primary="host=127.0.0.1 port=$port user=postgres sslmode=disable"
  if ! grep -q . "$control/slots"; then # A run with a journal may have none.
    run "$bin/pg_basebackup" --no-sync -c fast -d "$primary" -D "$here/next"
    return
  fi
  # A slot that the primary has yet to make will need no WAL from before now.
  oldest=$(run "$bin/psql" -XAt -d "$primary dbname=postgres" -c "SELECT pg_walfile_name(
    least(min(restart_lsn), pg_current_wal_lsn()))
    FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary") &&
    run "$bin/pg_basebackup" --no-sync --no-manifest -c fast -d "$primary" -D "$here/next" || return
  while read -r slot; do
    mkdir "$next/pg_replslot/$slot" &&
      cp "$source/pg_replslot/$slot/state" "$next/pg_replslot/$slot/" || return
  done <"$control/slots"
  for snapshot in "$source"/pg_logical/snapshots/*.snap; do
    cp "$snapshot" "$next/pg_logical/snapshots/" 2>/dev/null # A checkpoint removes old ones.
  done
  first=$(sed -n 's/^START WAL LOCATION: .*(file \(.*\))$/\1/p' "$next/backup_label")
  for segment in "$source"/pg_wal/????????????????????????; do
    number=$((0x${segment#"$source"/pg_wal/????????}))
    if [ "$number" -ge $((0x${oldest#????????})) ] && [ "$number" -le $((0x${first#????????})) ]; then
      [ -e "$next/pg_wal/${segment##*/}" ] || cp "$segment" "$next/pg_wal/" || return
    fi
  done
}

replace_data() {
  rm -rf "$next"
  "$1" || return
  echo "$generation" >"$next/generation"
  own "$next"
  # Only a folder that is a disk of its own can lose power.
  ! mountpoint -q "$home" 2>/dev/null || sync -f "$home" || return
  if [ -d "$data/pg_wal" ]; then
    # Commits that a failover undid are nowhere else.
    rm -rf "$home/abandoned-wal"
    mv "$data/pg_wal" "$home/abandoned-wal"
  fi
  rm -rf "$data"
  mv "$next" "$data"
  sync "$home"
}

# Release 12 reads which primary to follow only as it starts.
upstream() { grep '^primary_conninfo' "$control/$name.conf"; }

# A member always starts as a standby. Only an election makes it the primary.
serve() {
  [ "$name" = subscriber ] || touch "$data/standby.signal"
  rm -f "$data/postmaster.pid"
  own "$data"
  followed=$(upstream)
  unprivileged "$bin/postgres" -D "$here/data" --config-file="$shared/$name.conf" \
    --hba_file="$shared/logins.conf" &
  server=$!
  while serving && read_orders && [ "$generation" = "$held" ]; do
    if [ "$release" -lt 13 ] && [ "$(upstream)" != "$followed" ]; then
      failures=$((failures - 1))
      break
    fi
    sleep 0.1
  done
  stop QUIT
}

# Patroni gets the server's programs with rewind.sh for pg_rewind, if this file system runs scripts.
link_programs() {
  tools=$control/$name.bin
  rm -rf "$tools" && mkdir -m 755 "$tools" && ln -s "$bin"/* "$tools" || exit
  rm -f "$tools/pg_rewind"
  cp "$control/rewind.sh" "$tools/pg_rewind" && chmod 755 "$tools/pg_rewind"
  export LEDGERWATCH_REWIND="$bin/pg_rewind"
  [ -x "$tools/pg_rewind" ] || ln -sf "$LEDGERWATCH_REWIND" "$tools"
}

# Under Patroni the only order is to create the first database. The rest is Patroni's business.
manage() {
  # Patroni rests five seconds if etcd is not up yet, or if its source is promoted during a clone.
  until [ -e "$control/primary" ] || { read_orders && [ "$action" = create ]; }; do sleep 0.05; done
  rm -f "$data/postmaster.pid"
  link_programs
  LEDGERWATCH_PEM=$(cat "$login/cert.pem" "$login/key.pem")
  export LEDGERWATCH_PEM PATRONI_RESTAPI_USERNAME=admin PATRONI_RESTAPI_PASSWORD="$PGPASSWORD" TZ=UTC
  while read_orders; do
    before=${held-unknown} held=''
    [ ! -e "$data/global/pg_control" ] || held=$generation # A clone gets this file last.
    [ "$held" = "$before" ] || tell_held
    if [ "$action" = create ] && [ -z "$held" ]; then
      stop QUIT
      replace_data create
    fi
    if [ -z "$server" ]; then
      unprivileged env python3 -IS "$shared/keeper.py" $$ "$patroni" "$shared/$name.yml" "$here" \
        "$shared/$name.bin" &
      server=$!
    fi
    serving || break
    sleep 0.2
  done
  exit 1
}

trap 'stop QUIT; exit 0' TERM INT
# An upgrade asks for a fast shutdown.
trap 'stop INT; exit 0' USR1
own "$home"
cd / || exit
[ "$name" != subscriber ] || gate &
[ ! -e "$control/$name.yml" ] || manage
failures=0
while read_orders; do
  held=$(cat "$data/generation" 2>/dev/null)
  tell_held
  if [ "$held" = "$generation" ]; then
    serve
    # The processes of a server that was killed can hold its shared memory for a moment.
    [ "$held" != "$generation" ] || failures=$((failures + 1))
    [ "$failures" -lt 5 ] || exit 1
  elif [ "$action" != wait ]; then
    echo "ledgerwatch: $name has no current data, and gets it by $action"
    replace_data "$action" && continue
  fi
  sleep 0.2
done
