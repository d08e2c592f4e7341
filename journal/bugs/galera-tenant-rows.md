# Another database's row stopped the audit

Found by a model tester of Galera. One `INSERT` with a `DATETIME(3)` of the older format ended all three feeds for good.

The library decoded every database's rows. It misreads that type, runs off the end of the event, and takes that for the end of the connection.

`OwnRows` now decodes only the run's tables. A feed is also no longer given up while a tenant's long commit streams past.

Test: `GaleraNeighboursIT.anotherTenantsRowsAreNotDecoded`.
