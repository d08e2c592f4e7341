# On MariaDB 11.4, a binlog was paged for ever

- **Found by** a model tester, through a proxy that imitates that release.
- **Cause.** From 11.4, `SHOW BINLOG EVENTS` gives 0 as the `End_log_pos` of events inside a transaction. Three readers went on from the end of a page's last event, and so began the file again.
- **Fix.** `BinlogEvent` has no end any more. A page asks for one more event, and goes on from where that starts. The streamed binlog uses only the position of a GTID event.
- **Test.** `BinlogFileTest`, on a made-up server. No real 11.4 has been tried: conda-forge has only MariaDB's client libraries.
- **A wrong lead.** Through that proxy, half of the runs still ended as inconclusive. The proxy rewrote each chunk of a reply by itself, and added bytes where a chunk ended within a number. The driver then lost its place in the reply, at the same byte in each try. With the lengths kept, three of three runs passed.
