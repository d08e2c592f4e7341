#!/bin/sh
# Fetches Apache Ignite 3 with Maven, starts three nodes on loopback, and runs plan.toml on them.
# Each may take 2 GB of heap, and they use ports from 27401 to 27433. Arguments go to `ledgerwatch run`.
set -eu
EXAMPLE=$(cd "$(dirname "$0")" && pwd)
WORK=$(mktemp -d)
export EXAMPLE WORK
ledgerwatch=$EXAMPLE/../../../ledgerwatch
[ -x "$ledgerwatch" ] || ledgerwatch=$EXAMPLE/../../../bin/ledgerwatch

each() { for number in 1 2 3; do sh "$EXAMPLE/node.sh" "$1" "$number"; done; }

# The nodes have sessions of their own, so Ctrl-C does not reach them.
trap 'each kill; rm -rf "$WORK"' EXIT
trap 'exit 3' HUP INT TERM

mvn -q -B -f "$EXAMPLE/pom.xml" dependency:copy-dependencies -DoutputDirectory="$WORK/lib"
javac -proc:none -cp "$WORK/lib/*" -d "$WORK/classes" "$EXAMPLE"/*.java
mkdir -p "$WORK/classes/META-INF/services"
echo ClientDriver >"$WORK/classes/META-INF/services/java.sql.Driver"
jar cf "$WORK/lib/a-driver.jar" -C "$WORK/classes" .

sh "$EXAMPLE/node.sh" start 1 form
sh "$EXAMPLE/node.sh" start 2
sh "$EXAMPLE/node.sh" start 3
each await
"$ledgerwatch" run "$EXAMPLE/plan.toml" --set "store.options.driver=$WORK/lib" \
  --set "store.options.dialect=$EXAMPLE/ignite.properties" "$@"
