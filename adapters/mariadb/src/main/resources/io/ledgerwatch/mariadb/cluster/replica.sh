#!/bin/sh
# Runs one server of a source with replicas, or of a group, in the folder $0. Arguments: the folder of
# its tools, the folder of the cluster's keys, "mysql" or "mariadb", the member's number, the folder
# of its orders, then the server and its options. The class Orders has the other half.
#
# A server always starts read-only, with replication stopped, and closed to all but the user admin.
set -eu
dir=$0 tools=$1 keys=$2 product=$3 number=$4 orders=$5 program=$6
shift 6
cd "$dir"
mkdir -p tmp "$orders"
chmod 700 . "$orders"
: >my.cnf
# This folder, by a name with no colon: tmpdir is a list, which a colon would split.
export TMPDIR=/proc/$$/cwd/tmp
set -- --defaults-file="$dir/my.cnf" --user="$(id -un)" --datadir="$dir/data" --tmpdir="$TMPDIR" "$@"

# A replica drops the events that bear its own server id, also those that it has lost. So no two
# lives have the same.
start() {
  life=$(($(cat "$orders/life" 2>/dev/null || echo "$number") + 10))
  echo "$life" >"$orders/next" && mv "$orders/next" "$orders/life"
  rm -f "$orders"/stop.* data/server.sock data/server.sock.lock
  # MySQL does not sync the keys that it makes as it first starts on a clone, and refuses broken ones.
  for key in data/*.pem; do grep -qs -e '-----END' "$key" || rm -f data/*.pem; done
  setpriv --pdeathsig KILL "$program" "$@" --server-id="$life" &
  server=$!
}

# Takes the signal for the server.
stop() {
  [ -z "$server" ] || { kill -s "$1" "$server" && wait "$server"; } 2>/dev/null || :
  server=''
}

# A server that ends by itself ends the member.
require_server() {
  kill -0 "$server" 2>/dev/null || { wait "$server" && exit 1; } || exit
}

# A server that makes its database loads no plugin, and so knows none of their options.
mysql_create() {
  for option; do
    shift
    case $option in
      --rpl_semi_sync_* | --group_replication_* | --clone_* | --*read_only=*) ;;
      *) set -- "$@" "$option" ;;
    esac
  done
  "$program" "$@" --initialize-insecure --init-file="$keys/login.sql" --log-error-verbosity=1 || exit
}

mariadb_create() {
  "$tools/mariadb-install-db" --no-defaults --datadir="$dir/data" --skip-test-db --skip-name-resolve \
    --auth-root-socket-user="$(id -un)" --extra-file="$keys/login.sql" --innodb-log-file-size=8M >install.log 2>&1 ||
    { cat install.log && exit 1; }
}

# The donor has cloned itself into the folder of orders.
mysql_copy() {
  mv "$orders/clone" data
}

# The dump's last statement gives the donor's position, so the binlog can begin there. The server
# deadlocks if the one is set straight from the other.
# It must also name the earlier sources, or this member would count fewer commits than the others.
mariadb_copy() {
  sources=$(MYSQL_PWD=$(cat "$keys/password") "$tools/mariadb" --no-defaults --host=127.0.0.1 --port="$donor" \
    --user=admin -NBe 'SELECT @@gtid_binlog_state') || return
  MYSQL_PWD=$(cat "$keys/password") "$tools/mariadb-dump" --no-defaults --host=127.0.0.1 --port="$donor" --user=admin \
    --single-transaction --master-data --gtid --routines --events --hex-blob \
    --all-databases --ignore-database=mysql --ignore-database=sys >tmp/dump.sql || return
  cat >>tmp/dump.sql <<END
SET @position = @@gtid_slave_pos;
SET @latest = REPLACE(REGEXP_REPLACE(@position, '-[0-9]+(?=,|\$)', ''), ',', '|');
SET @earlier = REGEXP_REPLACE(',$sources', CONCAT(',(', @latest, ')-[0-9]+'), '');
SET @state = TRIM(BOTH ',' FROM CONCAT(@earlier, ',', @position));
SET GLOBAL gtid_binlog_state = @state;
END
  mariadb_create
  start "$@"
  until [ -S data/server.sock ]; do require_server && sleep 0.1; done
  "$tools/mariadb" --no-defaults --socket=data/server.sock --user="$(id -un)" --binary-mode \
    --init-command='SET sql_log_bin = OFF' <tmp/dump.sql && rm tmp/dump.sql
}

fill() {
  rm -f data/whole
  for binlog in data/binlog.0*; do
    # Commits that a failover undid are nowhere else.
    [ ! -e "$binlog" ] || { rm -rf abandoned && mkdir abandoned && mv data/binlog.0* abandoned; }
  done
  rm -rf data
  until [ -e "$orders/fill" ]; do sleep 0.1; done
  read -r how donor <"$orders/fill"
  echo "ledgerwatch: this member has no current data, and is told to $how it"
  if "${product}_$how" "$@"; then
    # A folder that is a disk of its own can lose power.
    ! mountpoint -q . || sync -f .
    : >data/whole
    sync data/whole data
    rm "$orders/empty"
  else
    stop KILL
  fi
  rm "$orders/fill"
}

server=''
# An upgrade asks for a normal shutdown.
trap 'stop TERM; exit 0' USR1
rm -f "$orders/fill"
[ -e data/whole ] || : >"$orders/empty"
while :; do
  while [ -e "$orders/empty" ]; do fill "$@"; done
  [ "$server" ] || start "$@"
  until [ -e "$orders/empty" ] || [ -e "$orders/stop.$life" ]; do require_server && sleep 0.2; done
  echo "ledgerwatch: the server is killed: $(cat "$orders/empty" "$orders/stop.$life" 2>/dev/null)"
  stop KILL
done
