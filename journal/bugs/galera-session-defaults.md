# A server's defaults for sessions stopped a sound run

Found by a model tester of Galera: a global `max_join_size` below the number of accounts made the run inconclusive.

Only four defaults were undone. All session variables of 10.11 were gone through, and `MariaServer.SESSION` now sets each that can refuse, cut short or end
a statement. The binlog's connection needs it too, as its `SHOW VARIABLES` failed. `binlog_format` and `binlog_row_image` cannot be set without a privilege, so a run still requires them.

Test: `GaleraNeighboursIT.noDefaultOfASessionStopsTheAdapter`.
