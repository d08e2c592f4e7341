# `balances` could not read PostgreSQL or MariaDB

Found by a model tester who tried Ledgerwatch on a Patroni cluster. The command exited 3, though a failure's page recommends it.

It always read at a version, and these stores cannot read the past. With no `--version` it now reads such a copy in a snapshot.

Test: `PostgresIT.printsTheBalancesOfAStandbyAsTheyAreNow`.
