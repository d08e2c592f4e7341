#!/bin/sh
# Two PostgreSQL servers, and embedded Debezium, which writes the first's rows to the second.
# DEBEZIUM=3.6.0.Final chooses another release.
set -eu
# shellcheck source=examples/followers/common.sh
. "$(dirname "$0")/common.sh"

slot_is() {
  [ "$(sql "$source_port" "SELECT active FROM pg_replication_slots WHERE slot_name = 'sink'")" = "$1" ]
}

start_sink() {
  start sink java -Xmx256m -XX:TieredStopAtLevel=1 \
    -cp "$WORK/build/target/classes:$WORK/build/target/dependency/*" \
    Sink "$source_port" "$follower_port" "$WORK/offsets"
}

set_up() {
  build debezium "${DEBEZIUM:+-Ddebezium.version=$DEBEZIUM}"
  start_postgres source "$source_port"
  start_postgres warehouse "$follower_port"
  sql "$source_port" 'CREATE PUBLICATION sink FOR TABLES IN SCHEMA ledgerwatch'
  start_sink
  await grep -q 'Processing messages' "$WORK/sink.log"
}

# The sink saves its offset every 3 s, so after a crash it writes the rows since then again.
fault_crash() {
  stop KILL sink
  await slot_is f
  start_sink
}

# As in a deployment, the sink saves its offset before it ends.
fault_restart() {
  stop TERM sink
  await slot_is f
  start_sink
  await slot_is t
}

# While the sink is down, someone frees WAL by moving its slot, and deletes its saved offset.
fault_wrong_offset() {
  stop KILL sink
  await slot_is f
  sleep 0.5
  sql "$source_port" "SELECT pg_replication_slot_advance('sink', pg_current_wal_lsn())"
  rm -f "$WORK/offsets"
  start_sink
}

main "$@"
