#!/bin/sh
# Runs a command beside four hosts of its own. They are namespaces, on a network that only the command
# sees, and they end with it. Three run PostgreSQL under Patroni, each behind a real sshd, and the
# fourth runs Patroni's etcd. With STORE=etcd, the three are an etcd cluster instead, and are reached
# with `ip netns exec db1`. MEMBERS=5 makes five members in place of three.
# It needs root, and the packages that docs/own-hosts.md names.
# shellcheck disable=SC2087 # What goes to a host is filled in here.
set -eu
if [ $$ != 1 ]; then
  exec unshare --net --mount --ipc --pid --mount-proc --fork --kill-child sh "$0" "$@"
fi
for folder in /run /var/lib/postgresql /var/log/postgresql; do mount -t tmpfs lab "$folder"; done
lab=/run/lab
members=$(seq "${MEMBERS:-3}")
manager=$((${MEMBERS:-3} + 1))
mkdir -p $lab/bin
export PATH="$lab/bin:$PATH:/usr/sbin"

on() {
  host=$1
  shift
  nsenter --target "$(cat "$lab/$host")" --net --mount sh -c "$*"
}

# Waits up to two minutes for a command to succeed.
await() {
  tries=0
  until "$@" >/dev/null 2>&1; do
    tries=$((tries + 1))
    [ $tries -le 240 ] || { echo "lab.sh: the cluster did not form: $*" >&2 && exit 2; }
    sleep 0.5
  done
}

ip link set lo up
ip link add lab up type bridge
ip address add 192.0.2.100/24 dev lab
for n in $members $manager; do
  unshare --net --mount sh -c "mount -t tmpfs lab /var/lib/postgresql &&
    mount -t tmpfs lab /var/log/postgresql && echo \$\$ >$lab/192.0.2.$n && exec sleep infinity" &
  until [ -s "$lab/192.0.2.$n" ]; do
    kill -0 $!
    sleep 0.05
  done
  ip link add "host-$n" up master lab type veth peer name eth0 netns $!
  ip netns attach "db$n" $!
  on "192.0.2.$n" sh <<END
ip link set lo up && ip link set eth0 up && ip address add 192.0.2.$n/24 dev eth0
END
done

if [ "${STORE:-}" = etcd ]; then
  echo "$members" | sed 's|.*|db&=http://192.0.2.&:2380|' | paste -sd, >$lab/cluster
  cat >$lab/bin/start-etcd <<'END'
#!/bin/sh
setsid -f setpriv --reuid=nobody --regid=nogroup --clear-groups etcd --name="db$1" \
  --data-dir="/run/lab/disk-$1/etcd" --listen-client-urls="http://192.0.2.$1:2379" \
  --advertise-client-urls="http://192.0.2.$1:2379" --listen-peer-urls="http://192.0.2.$1:2380" \
  --initial-advertise-peer-urls="http://192.0.2.$1:2380" \
  --initial-cluster="$(cat /run/lab/cluster)" \
  </dev/null >>"/run/lab/etcd-$1.log" 2>&1
END
  chmod +x $lab/bin/*
  for n in $members; do
    mount --mkdir -t tmpfs -o size=400m lab "$lab/disk-$n"
    ip netns exec "db$n" start-etcd "$n"
  done
  await etcdctl --endpoints=192.0.2.1:2379 endpoint health --cluster
  "$@"
  exit
fi

export LEDGERWATCH_STORE_USER=ledgerwatch
LEDGERWATCH_STORE_PASSWORD=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')
export LEDGERWATCH_STORE_PASSWORD

# The keys and settings of ssh are the lab's own, and `systemctl` is a stand-in.
mkdir /run/sshd
ssh-keygen -q -t ed25519 -N '' -f $lab/key
echo "192.0.2.* $(cat $lab/key.pub)" >$lab/known_hosts
cat >$lab/bin/ssh <<END
#!/bin/sh
exec $(command -v ssh) -F none -i $lab/key -o UserKnownHostsFile=$lab/known_hosts -o BatchMode=yes "\$@"
END
cat >$lab/bin/systemctl <<'END'
#!/bin/sh
cd /var/lib/postgresql
setsid -f setpriv --reuid=postgres --regid=postgres --clear-groups env HOME="$PWD" \
  flock -n patroni.lock patroni patroni.yml </dev/null >>/var/log/postgresql/patroni.log 2>&1
END
chmod +x $lab/bin/*

hash -r
for n in $members; do
  on "192.0.2.$n" "$(command -v sshd)" -f /dev/null -h $lab/key -o AuthorizedKeysFile=$lab/key.pub \
    -o StrictModes=no -o PasswordAuthentication=no -o PidFile=none \
    -o SetEnv=PATH=$lab/bin:/usr/sbin:/usr/bin:/sbin:/bin
done

# Patroni before 3.0.3 is not safe on etcd's v3 API: see docs/patroni.md.
on "192.0.2.$manager" etcd --data-dir=/var/lib/postgresql/etcd --enable-v2 \
  --listen-client-urls="http://192.0.2.$manager:2379" --advertise-client-urls="http://192.0.2.$manager:2379" \
  >$lab/etcd.log 2>&1 &
for n in $members; do
  on "192.0.2.$n" 'cat >/var/lib/postgresql/patroni.yml && systemctl start patroni' <<END
scope: bank
name: db-$n
etcd: {host: "192.0.2.$manager:2379"}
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

is_ready() { ssh root@192.0.2.1 sh -s ready <"$(dirname "$0")/../patroni/host.sh"; }
await is_ready
psql -Xq "host=$(echo "$members" | sed 's/^/192.0.2./' | paste -sd,) user=postgres target_session_attrs=primary" \
  -c 'CREATE ROLE ledgerwatch LOGIN REPLICATION; CREATE ROLE ledgerwatch_ledger ROLE ledgerwatch' \
  -c 'GRANT CREATE ON DATABASE postgres TO ledgerwatch, ledgerwatch_ledger'
"$@"
