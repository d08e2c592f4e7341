# `upgrade` crashed the member, and the store was blamed

- **Found by** a model tester of the operator's tools.
- **What happened.** With `synchronous_commit = off`, an upgrade of PostgreSQL's primary to the same release failed as `lost-history`. Galera's log showed no shutdown at all.
- **Cause.** The upgrade sent SIGTERM to the member's script. PostgreSQL's script and Patroni's keeper answered with an immediate shutdown, and the scripts of MySQL and MariaDB died and took their servers with them.
- **Fix.** An adapter says which signal stops its member in good order. The scripts take SIGUSR1 for that, pass it on as a fast or normal shutdown, and wait for the server. etcd and MongoDB have no script, and were right.
- **Test.** `OrderlyStopTest` runs each of the four scripts around a stand-in server. Real upgrades of a leader and its standbys passed with an orderly shutdown in the log on PostgreSQL, Patroni, Galera, MariaDB with replicas and MySQL.
- **Cost.** An upgrade takes as long as the shutdown, which was 10 s on MySQL.
- **What failed.** SIGTERM itself was not given this meaning. The end of every run sends it and kills a second later, which would leak PostgreSQL's shared memory.
