# Statements, and tables with rules of their own

## The problem

With spellings, shapes and jobs, campaigns found two of nine published coding errors of PostgreSQL. The other seven leave every balance of the bank right. They give a wrong count, break a rule across rows, or need rows to be inserted and deleted. No query of the audit could meet them.

## Decisions

**A statement is a list of queries that must agree.** One rule serves a count by index against a count by scan, the same rows read twice, and a rule such as "no orphan", which is a query held against a constant. The adapter returns the raw answers, and the judge compares them, so the evidence replays.

| option for the subjects of a statement | why not, or why |
|---|---|
| Fixed queries on the account table | They miss an index that a team has added, and every further table. |
| Java that lists indexes, for each store | Each new question would need Java. |
| **`pick`: queries whose random row gives blanks** | Chosen. The same key finds indexes in the catalog, draws a range, gives a companion its keys, and lets a job go on from whatever state a fault left. |

**Further tables are data, outside the audit.** The other way was to make each rule an operation of the workload, as holds and shared limits are. That names the commit, but takes Java in the workload, the writers and the judge for each rule. A table with its companions and its rule is about 70 lines of TOML. The price is a finding with no commit.

**The comparison of paths and the store's own total stay beside statements.** We had planned one type for all three. The comparison of paths names the damaged rows, streams tables of any size, and has no time limit while it makes headway. The own total is held against the bank, not against a second answer, must excuse a copy that is being reloaded, and is part of the remote protocol. Folding either in would have given statements a second mode that only it uses. The own total and statements do share one rule in the judge.

**A long fork is found from one snapshot and the history.** The direct way is to read two members at once, and see each show a commit that the other lacks. The standby must then be caught between two commit records that it replays microseconds apart. We did not build that. A primary's snapshot that is no prefix of the WAL shows the same disagreement, and needs only one lucky moment. At 400 transfers a second from 32 workers, on busy cores, 5 of 256 snapshots had one.

**The draw learns from failures.** One spelling fails on every release that we have, and a failure ends its run. With about half of the spellings in a seed, it would hide most others. An ingredient's chance is now the cube of its pass rate over that of all runs, and at least a tenth. The price is that a seed's number no longer decides its ingredients, so a run is repeated by its plan.

**A fault strikes inside a job because the job takes no rest then.** We first meant a fault to wait for a job's start. But a job takes milliseconds, the schedule ticks every 25 ms, and finding the leader takes longer still. Jobs that run back to back for 0.3 s need no timing and no key in the plan.

## What we got wrong

We wrote these ingredients knowing nine of the bugs, and tuned sizes until those showed. None names a release, and each lists the manual's ways side by side, but their success on these nine says less than success on others would.

- **A bitmap scan beside `VACUUM` showed nothing on 17.0** in two runs of 15 s, with 588 vacuums in each. We took the race to be too narrow, and added a reader that rests at its first row, which did not help. The cause was `hot_standby_feedback`: the standbys held cleanup back, so it had work only about once a second. With feedback off the plain count failed within 4 s. Half of the seeds now turn it off, and a drawn statement no longer shelters its snapshot on the primary.
- **`REINDEX CONCURRENTLY` showed nothing on 14.3.** We measured the race with a plain script, for 5 or 6 s each:

  | rows | busy rows | rebuilds that lost rows |
  |---|---|---|
  | 20,000 | 4 to 100, in ten variants | 0 of 382 |
  | 20,000 | the same, with a slow expression in the index | 0 of 74 |
  | 60,000 | 20 near the end, updated together | 8 of 30 |
  | 100,000 | the same | 16 of 27 |
  | 100,000 | the same, beside a reader that holds snapshots for up to 0.2 s | 3 of 21 |

  So the job must take a while to reach the busy rows, and slow readers hide the race. That became a table of its own, `archive`, with only a quick statement.
- **A lost deposit healed before it was read.** On 18.6 a seed made 784 deposits after `ON CONFLICT DO NOTHING` and passed, because the next deposit opened the wallet again, and other deposits kept wallets from being empty. A wallet now counts only if it was opened before the deposit, and one transaction pays out and closes.
- **Each period was published too soon after the last**, every 0.7 s. We believe that the next change of the publication ends the loss before the table's first copy is done. Three seeds on 17.0 passed that way. With 1.5 s, one run failed at the first period.
- **The control failed, and we first suspected our rule.** Plain SQL showed [a bug of every release](../docs/postgresql-tid-range-skew.md) instead. One companion had drawn between two ways to read, so `shrink` could not have named the way. Each way now has its own name.
- **The subscriber was first asked nothing**, because examining a follower dropped its ingredients. The report's "no coverage" showed it. Once that was mended, it was asked about tables that it lacks, and a run was inconclusive.
- **Statements first took turns**, so a slow one starved the quick ones that look for races. Each now gets the same share of the time.

## Table rewrites are back

`VACUUM FULL` and `CLUSTER` had been taken out, because two rewrites could leave a file between them that nobody had listed. The raw reader then gave no commit at all, not even earlier ones. Two changes mend that. The run lists the files before each of its own jobs on the bank's tables. And a commit that removes a table's file proves that the file had lasted until then, so the reader now gives everything before it, and a slot can give the rest. A gap in the slots that itself spans an unlisted file is still inconclusive. We did not try to guess the new file from the commit's records, since a rewrite also makes files for indexes and long values.
