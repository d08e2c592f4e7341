# More of each manual, and a draw that remembers

## The problem

The first [ingredients](ingredients.md) were written with twenty published bugs in mind, and met most of those once. Bugs that nobody has shown us need breadth instead. And in several tries a known bug was missed, because its seeds ended at another failure first, or because no seed had the two ingredients that it needs.

## The draw

Each seed used to be drawn by itself, apart from a penalty on every ingredient of a failed run. Now the draw has two memories, both of the last 300 seeds.

- **Pairs.** Each next ingredient is the one that has least often been with those that the seed already has. Only pairs that can meet count: two of the bank, two of one further table, or a setting with anything. The pairs of a failed run count only where the failure lay, since the rest was cut short.
- **Suspects.** Each ingredient gets a chance of failing a run, fitted to all verdicts so far (a noisy-or model, by expectation and maximization). One that explains several failures clears its bystanders, which the old penalty never did.

We compared designs on a model, since a real seed takes a minute. It has the real draw and PostgreSQL's catalog as it was before this change. Each of 100 campaigns hides six random bugs, which need one, two or three related ingredients. A bug whose ingredients are there strikes in four runs of five, the quickest ends the run, and results arrive one seed late.

| draw | share found in 10 seeds | in 20 | in 40 | failed seeds of 40 | ingredients in a seed |
|---|---|---|---|---|---|
| as it was | 0.48 | 0.62 | 0.73 | 8.4 | 29 |
| more tables and settings in a seed, and no memory | 0.53 | 0.65 | 0.74 | 23.1 | 43 |
| that, with suspects | 0.50 | 0.66 | 0.78 | 13.0 | 43 |
| that, with pairs in their place | 0.55 | 0.71 | 0.86 | 20.0 | 40 |
| **both** | 0.54 | 0.72 | 0.87 | 13.6 | 40 |
| both, with suspects kept out twice as strictly | 0.53 | 0.71 | 0.88 | 12.6 | 40 |

A difference of 0.02 is within the noise. Pairs give nearly all of the gain. We had expected more from the suspects: beside pairs they find no more, and only spare the reader a third of the failed seeds. The model does not know that a fuller seed gives each ingredient fewer turns.

The cost is that a seed's ingredients now always depend on the seeds before it. Its plan is still complete, and `run` repeats it.

## Breadth

We went through the manuals by chapter, and asked what an application could rely on there that nothing checked.

- **Triggers did nothing with their rows,** so a wrong `OLD`, `NEW` or transition table went unseen. `postings` now keeps a trail by each kind.
- **No condition was checked again after a wait,** since every spelling finds its row by a key that never changes. `vouchers` has conditions on the value.
- **Queries were few and fixed.** `sales` puts one together from parts. Its oracle is the same query over opaque copies of the tables, which catches rewrites that have no switch, and then under a few random switches, which are read from the server so that a new release's are covered too.
- **Nothing was asked of a sharded MongoDB.** Its routers now answer statements, in a transaction because [a snapshot outside one can be torn](../docs/mongodb-torn-snapshot.md). A companion can be a transaction.
- **A MySQL replica that stopped at a missing row made a run inconclusive** unless the row was the bank's. It is now a statement's wrong answer.

None of these was written for a bug that we knew. In their first minutes they met these, each of which a plain script shows:

| release | bug | ingredient |
|---|---|---|
| PostgreSQL 17.0 and 18.6, and not 15.20 | After a `MERGE` has routed an insert to a partition with another order of columns, the transition table of its next update holds the inserted row. | `post-by-merge` |
| PostgreSQL 17.0 | The books of an inherited table go wrong, and a backend crashes. We did not narrow it down. | `vouchers` |
| MySQL and MariaDB | [four bugs](../docs/mysql-wrong-rows.md) | |
| MySQL 9.6.0 | An online rebuild beside partial updates of long JSON documents fails with "Index PRIMARY is corrupted". No row is wrong, so no run fails. | `alter-invoices` |

By hand we also saw, on PostgreSQL 15.20 and 18.6, that a row which a `MERGE` moves to another partition is in no transition table if that `MERGE` only has update actions. No ingredient does that.

## What we got wrong

- **A bug in what a table always has spoils the whole table.** The index on a virtual column was part of `invoices`, and the comparison of rows part of `reports-agree`. Each is now drawn by itself, so that the draw can keep it out.
- **A phrase had the name of a picked column,** so the query that draws the switches was sent in their place.
- **Holds never committed on MongoDB unless the style was conditional.** Nobody had combined the two, until holds were drawn on every store. The writer took an insert for a difference, and refused it.
- **A virtual column on PostgreSQL's accounts** is refused once a table with a full replica identity is published, so it went to `vouchers`.
- **Three settings of the binlog and the query cache** were left out, since the adapter needs them off.
