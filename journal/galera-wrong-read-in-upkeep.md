# A `wrong-read` on Galera during upkeep

**Open, and seen once.** A model tester of the adapters ran `FLUSH BINARY LOGS`, `ANALYZE TABLE` and `OPTIMIZE TABLE` under load, on one node and starved cores.
One run of three failed with four accounts off by 4, and its evidence replayed. Its folder was not kept, so a real error of MariaDB's is not ruled out.

**A guess.** A snapshot locks all three tables, and `OPTIMIZE` of one aborts it with error 1213. If that error is ever missed, later reads run outside the transaction.
Asking for `@@in_transaction` after a snapshot's reads would show that. It has not been tried, and there is no test.
