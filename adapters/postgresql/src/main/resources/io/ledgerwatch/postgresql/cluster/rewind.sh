#!/bin/sh
# Stands in for pg_rewind under Patroni, and first saves the WAL that it is about to remove.
# Commits that a failover undid are nowhere else. A disk with no room for them is rewound anyway.
before=''
for argument; do
  if [ "$before" = -D ]; then
    saved=$argument/../abandoned-wal
    rm -rf "$saved"
    cp -R "$argument/pg_wal" "$saved" || rm -rf "$saved"
  fi
  before=$argument
done
exec "${LEDGERWATCH_REWIND:?}" "$@"
