#!/bin/sh
# Builds the adapter in this folder, examines it, and runs it. See docs/adapters.md.
# LEDGERWATCH is the folder of the archive, or of a built clone.
set -eu
api=$(find "$LEDGERWATCH/" -maxdepth 3 -name 'ledgerwatch-api-*[0-9].jar' | sort | tail -n 1)
javac -cp "$api" -d classes ./*.java
mkdir -p classes/META-INF/services
echo FileAdapter >classes/META-INF/services/io.ledgerwatch.api.StoreAdapter
jar --create --file file-adapter.jar -C classes .

PATH=$LEDGERWATCH/bin:$LEDGERWATCH:$PATH
ledgerwatch doctor plan.toml
ledgerwatch run plan.toml --out run
ledgerwatch clean plan.toml
