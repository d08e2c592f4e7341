# The kind `sql` stopped a subscription, and dropped what was not its own

**Found by** a model tester of the journal, and for the third case by a model reader of the manual, which admitted it.

| what happened | cause | fix |
|---|---|---|
| `doctor` wrote rows that a publication `FOR ALL TABLES` sent on. The user's subscriber lacked the tables, and stopped for good. | Only the kind `postgresql` looked at publications and slots. | Both kinds use `Recipients`. The kind `sql` asks about its first table before it writes any row. A follower needs only the bank's tables, so a publication that is given just those is no objection. |
| `doctor` dropped an empty schema that an administrator had made. | A dialect with no `create_schema` counted as having made the schema. | It counts only if that statement ran. |
| `clean` and the next run dropped the run's tables with a user's rows in them. | The claim did not know the size of the last bank, and looked at no row. | It notes that size. As with the other adapters, a run is then refused, and `clean` deletes only the run's rows. |

**Cost.** A plan of the kind `sql` whose consumer really has all the tables must name its publication or slot in `downstream`. A claim and `clean` read the last run's receipts once.

**Tests.** `JournalOnPostgresIT.aPublicationThatWouldSend...`, `OtherDatabaseTest.aSchemaIsKeptIfTheDialectMakesNone` and `OtherDatabaseTest.aUsersRowStopsTheNextRun...`.
