# A run and `clean` deleted other people's rows on PostgreSQL

Found by model testers. After a finished run, a row that a user had stored in its tables was gone with the next `run`, `doctor` or `clean`.
So were the rows of a table that inherits from `account`, and a table of the user's named `receipt` in the run's schema. With a foreign key
onto `account`, `clean` failed and left the schema held.

The comment on `marker` was taken for ownership of every row, and the comment on the schema for ownership of every table. `TRUNCATE` also
reaches child tables, and refuses a table that is referenced.

Now each row is judged (`RunRows`): an account must lie within the last bank, whose size the comment records, and a receipt or marker must be
numbers. Each table is judged too (`FoundTable`), by its columns, its comment and what depends on it. A run refuses anything else, and
partitioned or inherited tables, which it could not audit. `clean` deletes only the run's rows, and none that would cascade.

Judging rows by `xmin` was considered and dropped: a dump and restore, or a rewrite, makes every row look new. A user's row with the id of one
of the bank's accounts cannot be told from that account.

Test: `OthersDataTest`.
