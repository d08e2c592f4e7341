# A campaign draws ingredients

## The problem

Campaigns of 0.5.0 passed all 72 seeds on nine releases that hold published bugs which lose or misreport money. Most such bugs need no fault, only a certain statement, index, trigger or job, and a campaign drew nothing but faults. Given the right statement as a custom ledger, the audit of 0.5.0 named two of them within 500 transfers. So the audit could stay as it was, and the load had to vary.

## Decisions

**Ingredients are tables in TOML files, and a plan's reader resolves them.** An adapter gets only a name, a kind and statements. One key, `needs`, says both what an ingredient requires and what it sets: a key that the plan leaves out gets the first value that suits all. The draw tries to add a name to `use`, and keeps it if the reader and the adapter accept the plan. So no second list of conflicts exists, and a seed is a plan that a user could have written.

**A spelling is sent from the client, not inside the batch procedure.** The procedure runs a batch in series, so hot rows would seldom meet. It also turns an unmatched row into a refusal, which would hide exactly the bugs that drop a leg. A spelled transfer has a connection and a transaction to itself, and ignores chains, since differences commute. It takes at least five round trips, so it is no way to measure speed.

**The overdraft is checked after the spelling, not in it.** A guard in each template would need a row count, and a count turns a dropped leg into a refusal. One query for a negative balance, under the locks that the spelling took, serves every template and any number of legs.

**Returned values are written back.** We first planned a channel from the adapter to the audit for them. A spelling that writes `RETURNING old.balance` plus the change back to the row makes a wrong value wrong money, which the audit already names.

**Six spellings share a run.** With one for each run, 24 spellings at read committed and on hot rows would each come up in about one seed of 50. Mixing needs a count for each spelling, or one that always fails would pass for covered. So each worker node writes its counts to a file.

**Isolation is drawn before the spellings.** Otherwise either of the two spellings that need repeatable read would decide it for about 40% of the seeds, and a statement is tried again after a wait only at read committed.

**A team's own cluster refuses what could stay behind.** The other option was to record an undo for each shape and job, and have `clean` run it. Refusing needs no new state. It costs shapes on such clusters.

## What we got wrong

- The first rehearsal of a spelling ran on the empty table, where a cursor has no row. It now inserts two accounts, in the transaction that it rolls back.
- The first run with every spelling failed on PostgreSQL 15.20, our control, and we took it for a careless template. A plain script with six connections on six accounts, for 0.4 s a spelling, showed otherwise:

| release | spellings that changed the total |
|---|---|
| 15.20, 18.6 | `update-from-union` |
| 17.0 | that, and the three with `MERGE` |
| 18.0 | that, six others that join a list of legs, and `returning-old` under a `BEFORE` trigger |

  Two sessions show the first with no race: see [the report](../docs/postgresql-union-all.md). It stays in the default draw, since an ingredient must know nothing of a release's bugs.
- Seeds first kept the plan's default of 60 s. With a dozen faults, one took 222 s, and the first two seeds on 17.0 showed nothing in ten minutes. Two such runs beside a build on four cores starved: one was inconclusive, and the other was stopped. We blamed their table rewrites for holding up the standbys' replay, but the inconclusive plan ran at a steady 60 transfers a second with the cores to itself, and logged no wait for replay in the minute that we watched. Seeds now get 15 s, unless the plan has a duration.

## Measured

All on four cores of an overloaded machine, at a rate of 500.

| release | seeds | result |
|---|---|---|
| 17.0 | 201 to 204 | 202 failed after 102 s in all; the others passed. `shrink` went from 12 ingredients to `merge-with-conditions` on 50 accounts in about ten minutes. That plan failed twice more, and passed on 15.20. |
| 18.0 | 301 to 303 | 302 failed after 161 s in all; the others passed. `shrink` went from 13 ingredients to `update-from-values` on ten accounts in about seven minutes. That plan failed twice more, and passed on 18.6. |
| 15.20, without `update-from-union` | 1 to 6, two at a time | all passed |
| 15.20 under Patroni, the example's plan | 1 and 2 | 2 passed, and 1 gave a false alarm |

These are too few seeds for a rate of false alarms. The seeds were drawn from a list that still had the two jobs below.

## Table rewrites were left out at first

The false alarm was a `damaged-row` on the former primary. That seed ran `VACUUM FULL` and `CLUSTER` every 5 s, and the primary was killed just after the first of them began. Started by hand afterwards, all three members had the same balances in the accused rows, and the right total. We removed both jobs, and then [found and mended the cause](bugs/postgresql-listing-out-of-date.md). They stayed out [until later](statements-and-further-tables.md#table-rewrites-are-back), because they often run within 100 ms of each other. If no reader lists the table's file between the two, a run with a failover is inconclusive. Each was one statement: `VACUUM FULL {account}`, and `CLUSTER {account} USING account_pkey`.
