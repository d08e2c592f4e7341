# The guards for etcd 3.5 and 3.6, held against the source

The manual recorded that they had met only a mock. Each was compared with etcd's tagged releases, and none needed a change. No such server was run.

| guard | what the source says |
|---|---|
| no read-only transaction for 3.5.0 to 3.5.6 | A cancelled range panics in `apply.go` up to 3.5.4. In 3.5.5 and 3.5.6 its empty reply reaches `warnOfExpensiveReadOnlyTxnRequest`, which checks for that from 3.5.7. The ranges of 3.4 ignore a cancellation. |
| compaction may be denied | `kvServer.Compact` asks for the role `root` from 3.4.42, 3.5.28 and 3.6.9, and not in the release before each. |
| the quota is field 12 of the status | So in 3.6. Before 3.6.6 a default quota is 0, which is not sent, so the adapter reads `/metrics`, as it does for 3.5. |
| `/metrics` stands in for a status that is denied | The four names that it reads are still there on etcd's main branch. |
