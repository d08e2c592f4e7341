#!/bin/sh
# Runs a command beside a cluster that fits plan.toml: three hosts with Patroni, and one with etcd.
# They are namespaces, on a network that only the command sees, and they end with it. `ssh` and
# `systemctl` are stand-ins there. It needs root, and the packages that docs/patroni.md names.
# shellcheck disable=SC2087 # What goes to a host is filled in here.
set -eu
if [ $$ != 1 ]; then
  exec unshare --net --mount --ipc --pid --mount-proc --fork --kill-child sh "$0" "$@"
fi
for folder in /run /var/lib/postgresql /var/log/postgresql; do mount -t tmpfs lab "$folder"; done
lab=/run/lab
mkdir -p $lab/bin
export PATH="$lab/bin:$PATH:/usr/sbin" LEDGERWATCH_STORE_USER=ledgerwatch
LEDGERWATCH_STORE_PASSWORD=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')
export LEDGERWATCH_STORE_PASSWORD

cat >$lab/bin/ssh <<'END'
#!/bin/sh
host=${1#*@}
shift
exec nsenter --target "$(cat "/run/lab/$host")" --net --mount sh -c "$*"
END
cat >$lab/bin/systemctl <<'END'
#!/bin/sh
cd /var/lib/postgresql
setsid -f setpriv --reuid=postgres --regid=postgres --clear-groups env HOME="$PWD" \
  flock -n patroni.lock patroni patroni.yml </dev/null >>/var/log/postgresql/patroni.log 2>&1
END
chmod +x $lab/bin/*

ip link set lo up
ip link add lab up type bridge
ip address add 192.0.2.100/24 dev lab
for n in 1 2 3 4; do
  unshare --net --mount sh -c "mount -t tmpfs lab /var/lib/postgresql &&
    mount -t tmpfs lab /var/log/postgresql && echo \$\$ >$lab/192.0.2.$n && exec sleep infinity" &
  until [ -s $lab/192.0.2.$n ]; do
    kill -0 $!
    sleep 0.05
  done
  ip link add host-$n up master lab type veth peer name eth0 netns $!
  ssh 192.0.2.$n sh <<END
ip link set lo up && ip link set eth0 up && ip address add 192.0.2.$n/24 dev eth0
END
done

# Patroni before 3.0.3 is not safe on etcd's v3 API: see docs/patroni.md.
ssh 192.0.2.4 etcd --data-dir=/var/lib/postgresql/etcd --enable-v2 \
  --listen-client-urls=http://192.0.2.4:2379 --advertise-client-urls=http://192.0.2.4:2379 \
  >$lab/etcd.log 2>&1 &
for n in 1 2 3; do
  ssh 192.0.2.$n 'cat >/var/lib/postgresql/patroni.yml && systemctl start patroni' <<END
scope: bank
name: db-$n
etcd: {host: "192.0.2.4:2379"}
restapi: {listen: "0.0.0.0:8008", connect_address: "192.0.2.$n:8008"}
watchdog: {mode: "off"}
bootstrap:
  initdb: [{encoding: UTF8}, {locale: C}]
  dcs:
    ttl: 20
    loop_wait: 5
    retry_timeout: 5
    synchronous_mode: ${SYNCHRONOUS_MODE:-true}
    synchronous_mode_strict: true
    postgresql: {use_pg_rewind: true, parameters: {wal_level: logical, max_connections: 200}}
postgresql:
  listen: "0.0.0.0:5432"
  connect_address: "192.0.2.$n:5432"
  data_dir: /var/lib/postgresql/patroni
  bin_dir: $(pg_config --bindir)
  parameters: {unix_socket_directories: /var/lib/postgresql, dynamic_shared_memory_type: mmap}
  pg_hba: [local all all trust, host all all all trust, host replication all all trust]
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
END
done

tries=0
until ssh 192.0.2.1 sh -s ready <"$(dirname "$0")/host.sh" >/dev/null 2>&1; do
  tries=$((tries + 1))
  if [ $tries -gt 120 ]; then
    echo 'lab.sh: the cluster did not form' >&2
    ssh 192.0.2.1 tail /var/log/postgresql/patroni.log >&2
    exit 2
  fi
  sleep 1
done
psql -Xq 'host=192.0.2.1,192.0.2.2,192.0.2.3 user=postgres target_session_attrs=primary' \
  -c 'CREATE ROLE ledgerwatch LOGIN REPLICATION; CREATE ROLE ledgerwatch_ledger ROLE ledgerwatch' \
  -c 'GRANT CREATE ON DATABASE postgres TO ledgerwatch, ledgerwatch_ledger'
"$@"
