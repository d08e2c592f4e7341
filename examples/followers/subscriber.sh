#!/bin/sh
# Two PostgreSQL servers, the second a logical subscriber of the first.
set -eu
# shellcheck source=examples/followers/common.sh
. "$(dirname "$0")/common.sh"

set_up() {
  start_postgres source "$source_port"
  start_postgres subscriber "$follower_port"
  sql "$source_port" 'CREATE PUBLICATION books FOR TABLES IN SCHEMA ledgerwatch'
  sql "$follower_port" "CREATE SUBSCRIPTION books
    CONNECTION 'host=127.0.0.1 port=$source_port user=postgres' PUBLICATION books
    WITH (copy_data = false, disable_on_error = true)"
}

fault_lag() {
  sql "$follower_port" 'ALTER SUBSCRIPTION books DISABLE'
  sleep 4
  sql "$follower_port" 'ALTER SUBSCRIPTION books ENABLE'
}

# The usual repair: the tables are emptied, and a new subscription copies them.
fault_reload() {
  sql "$follower_port" 'DROP SUBSCRIPTION books'
  sql "$follower_port" 'TRUNCATE ledgerwatch.account, ledgerwatch.receipt, ledgerwatch.marker'
  sleep 1
  sql "$follower_port" "CREATE SUBSCRIPTION books
    CONNECTION 'host=127.0.0.1 port=$source_port user=postgres' PUBLICATION books"
}

has_stopped() { [ "$(sql "$follower_port" 'SELECT subenabled FROM pg_subscription')" = f ]; }

# A constraint stops the subscription, and the operator skips the transaction that the log names.
fault_skip() {
  sql "$follower_port" 'ALTER TABLE ledgerwatch.account ADD CONSTRAINT oops CHECK (false) NOT VALID'
  await has_stopped
  lsn=$(sed -n 's|.*finished at \([0-9A-F]*/[0-9A-F]*\).*|\1|p' "$WORK/subscriber.log" | head -n 1)
  sql "$follower_port" 'ALTER TABLE ledgerwatch.account DROP CONSTRAINT oops'
  sql "$follower_port" "ALTER SUBSCRIPTION books SKIP (lsn = '$lsn')"
  sql "$follower_port" 'ALTER SUBSCRIPTION books ENABLE'
  echo "skipped the transaction at $lsn"
}

main "$@"
