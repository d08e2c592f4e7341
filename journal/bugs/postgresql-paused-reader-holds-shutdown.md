# A paused auditor held up the primary's shutdown

**Found by** a model tester of switchovers. A fast shutdown took 9 to 14 s, and the outage was blamed on the store.

**Cause.** A WAL sender ends only once its reader has confirmed the last byte, or has been silent for `wal_sender_timeout`, which was 10 s. A live reader with a full cache kept answering without reading, and so had no bound at all.

**Fix.** The timeout is 2 s, and an idle reader lets go once the server says that it is shutting down. The driver cannot answer while it waits to read, so a sender that is busy with a large transaction would drop its reader again and again. After such a silence, new streams get 10 s for a minute.

**Test.** `WalReadersTest`.

**Cost.** An auditor that stands still for 2 s opens its stream again. A shutdown can still wait that long.
