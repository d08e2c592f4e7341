#!/bin/sh
# A database, Kafka Connect with Debezium, and a broker. Maven fetches the last two.
#
# The database is PostgreSQL, or MySQL if the plan's store is. CONNECTOR may hold further settings
# of the connector, one on each line, and SERVER_FLAGS other options for the servers' JVMs.
set -eu
# shellcheck source=examples/followers/common.sh
. "$(dirname "$0")/common.sh"

jvm="java -Xmx1g ${SERVER_FLAGS:--XX:TieredStopAtLevel=1 -XX:+UseSerialGC}"
servers() { echo "$WORK/build/target/classes:$WORK/build/target/dependency/*"; }

# shellcheck disable=SC2086 # $jvm is several words.
start_broker() { start broker $jvm -cp "$(servers)" kafka.Kafka "$WORK/broker.properties"; }

start_connect() {
  # shellcheck disable=SC2086
  start connect $jvm -cp "$(servers)" org.apache.kafka.connect.cli.ConnectStandalone \
    "$WORK/worker.properties" "$WORK/connector.properties"
}

set_up_broker() {
  cat >"$WORK/broker.properties" <<EOF
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:$follower_peer
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://127.0.0.1:$follower_port,CONTROLLER://127.0.0.1:$follower_peer
log.dirs=$WORK/broker
broker.heartbeat.interval.ms=500
broker.session.timeout.ms=3000
log.cleaner.dedupe.buffer.size=4000000
EOF
  $jvm -cp "$(servers)" kafka.tools.StorageTool format -t example -c "$WORK/broker.properties" \
    >"$WORK/broker.log" 2>&1
  start_broker
}

# Each source starts its server, and prints the connector's settings for it.
source_postgresql() {
  start_postgres source "$source_port"
  cat <<EOF
connector.class=io.debezium.connector.postgresql.PostgresConnector
plugin.name=pgoutput
publish.via.partition.root=true
database.user=postgres
database.dbname=postgres
EOF
}

source_mysql() {
  mysqld=$(IFS=: && for folder in $PATH; do
    ! "$folder/mysqld" --version 2>/dev/null | grep -qv MariaDB || echo "$folder/mysqld"
  done | head -n 1)
  set -- "${mysqld:?the path has no mysqld of MySQL}" --no-defaults --user="$(id -un)" --datadir="$WORK/source"
  "$@" --initialize-insecure >"$WORK/source.log" 2>&1
  start source "$@" --bind-address=127.0.0.1 --port="$source_port" --socket="$WORK/source.sock" \
    --mysqlx=OFF --gtid-mode=ON --enforce-gtid-consistency=ON
  await grep -q 'ready for connections' "$WORK/source.log"
  cat <<EOF
connector.class=io.debezium.connector.mysql.MySqlConnector
database.user=root
database.server.id=1000
schema.history.internal=io.debezium.storage.file.history.FileSchemaHistory
schema.history.internal.file.filename=$WORK/schemas
EOF
}

set_up() {
  build kafka
  set_up_broker
  mkdir "$WORK/drop"
  cat >"$WORK/worker.properties" <<EOF
bootstrap.servers=127.0.0.1:$follower_port
listeners=http://127.0.0.1:$source_peer
plugin.discovery=service_load
key.converter=org.apache.kafka.connect.json.JsonConverter
value.converter=org.apache.kafka.connect.json.JsonConverter
offset.storage.file.filename=$WORK/offsets
offset.flush.interval.ms=3000
EOF
  if grep -q '^kind = "mysql"' "$WORK/plan.toml"; then kind=mysql; else kind=postgresql; fi
  "source_$kind" >"$WORK/connector.properties"
  cat >>"$WORK/connector.properties" <<EOF
name=bank
database.hostname=127.0.0.1
database.port=$source_port
topic.prefix=bank
provide.transaction.metadata=true
topic.creation.default.replication.factor=1
topic.creation.default.partitions=3
topic.creation.groups=commits
topic.creation.commits.include=bank.transaction
topic.creation.commits.partitions=1
errors.tolerance=all
transforms=fussy
transforms.fussy.type=Fussy
transforms.fussy.folder=$WORK/drop
${CONNECTOR:-}
EOF
  start_connect
  await grep -qE 'Processing messages|Keepalive thread is running' "$WORK/connect.log"
}

# Connect saves its offset every 3 s, so after a crash it sends the records since then again.
fault_crash_connect() {
  stop KILL connect
  start_connect
}

fault_crash_broker() {
  stop KILL broker
  start_broker
}

fault_drop() {
  touch "$WORK/drop/${TABLE:-account}"
  await grep Dropped "$WORK/connect.log"
  cat "$WORK/await.txt"
}

# While Connect is down, someone deletes its offset, and on PostgreSQL its slot. It then takes a new
# snapshot, so every row ends right, but the commits in between never come.
fault_start_anew() {
  stop KILL connect
  if [ -f "$WORK/source/PG_VERSION" ]; then
    await sql "$source_port" "SELECT pg_drop_replication_slot('debezium')"
    sql "$source_port" 'SELECT pg_current_wal_lsn()'
  fi
  rm -f "$WORK/offsets" "$WORK/schemas"
  start_connect
}

main "$@"
