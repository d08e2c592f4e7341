#!/bin/bash
# Shows a snapshot read through mongos that has half of a transaction. Needs only mongod, mongos and
# mongosh. Takes four ports from the one given. Exits 1 if the total is wrong, 2 if the set-up fails.
set -eu
port=${1:-27310}
dir=$(mktemp -d)
pids=()
trap 'kill -9 "${pids[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT

serve() {
  "${@:2}" --port $((port + $1)) --bind_ip 127.0.0.1 --nounixsocket \
    --setParameter enableTestCommands=1 >"$dir/$1.log" &
  pids+=($!)
  until grep -qs 'Waiting for connections' "$dir/$1.log"; do
    kill -0 $! 2>/dev/null || { tail -n 20 "$dir/$1.log" && exit 2; }
    sleep 0.2
  done
}

replica_set() {
  mkdir "$dir/$2"
  serve "$1" mongod "$3" --replSet "$2" --dbpath "$dir/$2"
  mongosh --quiet --port $((port + $1)) --eval 'void rs.initiate()' || exit 2
}

replica_set 1 config --configsvr
replica_set 2 left --shardsvr
replica_set 3 right --shardsvr
serve 0 mongos --configdb "config/127.0.0.1:$((port + 1))"

cat >"$dir/show.js" <<'EOF'
const at = (offset) => `127.0.0.1:${Number(process.env.PORT) + offset}`;
sh.addShard(`left/${at(2)}`);
sh.addShard(`right/${at(3)}`);
sh.stopBalancer();
sh.enableSharding("bank", "left");
sh.shardCollection("bank.accounts", { _id: 1 });
sh.splitAt("bank.accounts", { _id: 2 });
sh.moveChunk("bank.accounts", { _id: 2 }, "right");
const bank = db.getSiblingDB("bank");
bank.accounts.insertMany([{ _id: 1, balance: 100 }, { _id: 2, balance: 100 }]);

// The decision to commit reaches the right shard 10 s late, as over a slow link.
new Mongo(at(3)).getDB("admin").runCommand({
  configureFailPoint: "failCommand",
  mode: "alwaysOn",
  data: {
    failCommands: ["commitTransaction"],
    failInternalCommands: true,
    blockConnection: true,
    blockTimeMS: 10000,
  },
});
const session = db.getMongo().startSession();
const accounts = session.getDatabase("bank").accounts;
session.startTransaction({ writeConcern: { w: "majority" }, maxCommitTimeMS: 2000 });
accounts.updateOne({ _id: 1 }, { $inc: { balance: -30 } });
accounts.updateOne({ _id: 2 }, { $inc: { balance: 30 } });
try {
  session.commitTransaction();
} catch (stillCommitting) {
  if (stillCommitting.codeName !== "MaxTimeMSExpired") throw stillCommitting;
}
bank.accounts.findOne({ _id: 1 }); // The router hears how late it is.

const sum = (readConcern) => bank.runCommand({
  aggregate: "accounts",
  pipeline: [{ $group: { _id: 0, total: { $sum: "$balance" } } }],
  cursor: {},
  readConcern,
}).cursor;
const first = sum({ level: "snapshot" });
const sameTime = { level: "snapshot", atClusterTime: first.atClusterTime };
print("$sum at", first.atClusterTime, "gives", first.firstBatch[0].total);

const find = (batchSize) =>
  bank.runCommand({ find: "accounts", filter: { _id: 2 }, batchSize, readConcern: sameTime }).cursor;
const more = bank.runCommand({ getMore: find(0).id, collection: "accounts" }).cursor;
print("account 2 at that time, by getMore:", more.nextBatch[0].balance);
const began = Date.now();
print("account 2 at that time, by find:", find(9).firstBatch[0].balance, `(${Date.now() - began} ms)`);
print("$sum at that time now gives", sum(sameTime).firstBatch[0].total);
quit(first.firstBatch[0].total === 200 ? 0 : 3);
EOF
PORT=$port mongosh --quiet --port "$port" "$dir/show.js" || exit $(($? == 3 ? 1 : 2))
