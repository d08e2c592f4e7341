#!/bin/sh
# node.sh start|kill|await NUMBER [form]: acts on one Ignite node in the folder $WORK. See try.sh.
set -eu
home=$WORK/node-$2

case $1 in
  start)
    mkdir -p "$home"
    cat >"$home/node.conf" <<END
ignite {
  clientConnector { port = 2740$2, listenAddresses = ["127.0.0.1"] }
  rest { port = 2741$2, ssl.port = 2742$2 }
  network {
    port = 2743$2, listenAddresses = ["127.0.0.1"]
    nodeFinder.netClusterNodes = ["127.0.0.1:27431", "127.0.0.1:27432", "127.0.0.1:27433"]
    nodeFinder.type = STATIC
  }
  storage.profiles.default { engine = aipersist, sizeBytes = 268435456 }
}
END
    for package in java.io java.lang java.lang.invoke java.lang.reflect java.math java.nio \
      java.time java.util jdk.internal.access jdk.internal.misc sun.nio.ch; do
      echo "--add-opens=java.base/$package=ALL-UNNAMED"
    done >"$home/options"
    setsid java "@$home/options" -Xmx2g -XX:TieredStopAtLevel=1 -Dio.netty.tryReflectionSetAccessible=true \
      -Djava.net.preferIPv4Stack=true -Dmicronaut.server.host=127.0.0.1 -Djava.io.tmpdir="$home" \
      -cp "$WORK/classes:$WORK/lib/*" Server "$home" ${3:+"$3"} >"$home/log" 2>&1 </dev/null &
    echo $! >"$home/pid"
    ;;
  await)
    until grep -q 'The node has joined' "$home/log"; do
      if ! kill -0 "$(cat "$home/pid")" 2>/dev/null; then
        echo "node $2 has ended before it joined:" >&2
        tail -n 20 "$home/log" >&2
        exit 2
      fi
      sleep 1
    done
    ;;
  kill)
    [ ! -f "$home/pid" ] || kill -KILL "$(cat "$home/pid")" 2>/dev/null || true
    rm -f "$home/pid"
    ;;
esac
