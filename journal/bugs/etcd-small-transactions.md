# etcd: a low `--max-txn-ops` made a sound run inconclusive

A model tester started etcd with `--max-txn-ops 64`. The run tried to fill the accounts for 90 s, and gave up.

Fills and reads went a hundred to a transaction, and etcd's refusal counted as an outage. etcd does not tell its limit, and each member has its own.
`TxnLimit` now halves a member's transactions whenever it refuses one for its size, which it does before it runs any of it. A transfer cannot be split, so the claim refuses a limit below 3.

`EtcdSettingsIT` shows both.
