#!/bin/sh
# Runs PgBouncer in front of a throwaway cluster, and reloads it for each new primary.
#
# Arguments: the control folder, its own folder, the program, its port, and the pooling mode.
control=$1 home=$2 program=$3 port=$4 mode=$5
here='' pooler='' known=''
mkdir -p "$home"
# shellcheck source=/dev/null
. "$control/environment.sh"

trap 'rm -f "$home/users"; [ -z "$pooler" ] || kill -KILL "$pooler"' EXIT
trap 'exit 0' TERM INT
umask 077
printf '"postgres" "%s"\n' "$(cat "$control/password")" >"$home/users"

configure() {
  cat >"$home/pgbouncer.ini" <<END
[databases]
* = host=127.0.0.1 port=$known
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = $port
unix_socket_dir =
auth_type = scram-sha-256
auth_file = $here/users
pool_mode = $mode
default_pool_size = 128
max_client_conn = 800
server_connect_timeout = 3
server_login_retry = 1
log_connections = 0
log_disconnections = 0
END
  own "$home"
}

while sleep 0.2; do
  primary=''
  [ ! -e "$control/primary-for-clients" ] || read -r primary <"$control/primary-for-clients"
  if [ -n "$pooler" ] && ! kill -0 "$pooler"; then
    pooler=''
    exit 1
  elif [ -n "$primary" ] && [ "$primary" != "$known" ]; then
    known=$primary
    configure
    if [ -n "$pooler" ]; then
      kill -HUP "$pooler"
    else
      unprivileged "$program" "$here/pgbouncer.ini" &
      pooler=$!
    fi
  fi
done
