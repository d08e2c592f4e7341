# Tests that failed now and then

Continuous integration has refused three submissions. Each refusal came from a test of a whole run that had passed just before. We added no retry.

| test | cause | what we did |
|---|---|---|
| `PromisesIT` | A bug of the product, which showed only when the audit was behind: [a loss blamed no copy](bugs/follower-taken-for-a-side.md). | We mended the product. The test also has the three lanes that its three runs need. |
| `BundledIngredientsIT` | It ended a run after a number of commits, and then required that every ingredient had worked. The product also [lost the last counts](bugs/last-counts-never-saved.md). Another of its tests hoped that a timed kill would meet a prepared transfer. | The load now ends once every count is positive, in `IngredientsIT` too. The other test stops the replicas until the source's process list shows an `XA PREPARE` waiting, and kills the worker then. |
| `JournalRunsIT` | MariaDB 10.11.19 aborted after the planned kill, with `tail.trx_no <= last_trx_no`. | That test now runs MariaDB with no purge. Its runs of 3 s now end by their count of commits. |
| `RemoteIT` | A race in etcd, by which a new watch can leave out earlier values, [reached the Go example's lists](bugs/go-example-lost-earlier-values.md). | We mended the example. Repeating the test on starved cores then showed that [a watch for each call could swamp etcd](bugs/go-example-swamped-etcd.md), which we mended too. The test is unchanged. |

## MariaDB's abort

We know of no packaged release without it, and did not meet it again. In MariaDB's source the assertion is in the purge's choice of its next undo log, and `innodb_force_recovery = 2` starts no purge. Crash recovery still runs at that level, prepared transactions included, so the kill and the required pass are as before. The setting is in that test alone: for a user, the abort is a real finding.

## The Go example on starved cores

We repeated `theGoExamplePassesOnEtcd` on two cores of a machine whose load was about 150 on 32 cores. Some rounds also shared those two cores with other tests or builds.

| the example | rounds | failed |
|---|---|---|
| reads earlier values itself | 10 | One, in which its watches swamped etcd. |
| also keeps one watch of each member | 6 | One, in which no page of a scan came in time. |
| also shrinks its pages | 10 | One, beside a whole run on PostgreSQL. |

No round showed a wrong list again. In the last failure, the nodes stood still for up to 9 s at a time, no heartbeat committed in time for a minute, and the run ended inconclusive for that reason. We did not mend that, so the test still needs more than half of two busy cores. One weakness that we saw there remains: a new watch counts as silent until it has read the earlier values of its whole first message, and is given up after 15 s.

## What we got wrong

- We expected that `PromisesIT` had lacked an unknown outcome of some kind. Its first scenario has over 500 of them, and the output named another scenario.
- The first form of the test with stopped replicas failed in 2 of 15 rounds, and passed the others by chance. It signalled the `pid` in `nodes.json`, which for MySQL is the script that runs the server, so no replica ever stood still. We first blamed the short rest between its tries.

## Output

A failing test now prints its unmet expectation and the last lines of the run's output first. The whole output follows.
