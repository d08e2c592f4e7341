# Bank workloads and version bisection

## The problem

A bank workload moves money between accounts and checks that the total stays the same. That says *that* a store is broken.
An engineer needs *which commit*, on *which copy*. The obvious next step is to keep old versions and bisect on the sum. This
entry is about why that is not enough, and what was built in its place.

## What others do

Each of these was read in its source.

| system | what it checks | what it names |
|---|---|---|
| Jepsen, `jepsen/tests/bank.clj` | After the run, each read of all accounts: total, missing and extra keys, negative balances. By default 8 accounts and a total of 100. | the first bad read |
| TiDB tipocket, `testcase/bank/cmd/main.go` | The same workload at scale: by default 1,000,000 accounts, 200 workers and an interval of 2 s. | not read beyond its settings |
| CockroachDB, `pkg/kv/kvnemesis/doc.go` | After the run, every operation against the store's own version history. Each write carries a unique number. | the operation |
| `kelvich/branching_demo_bisect`, `bsearch_neon.py` | One query on a branch of the database at a log position, halving the range each time. | the position where the answer flips |
| etcd, pull request 14828 | Hashes of members at one revision. It had always blamed a follower, and that change made it count a quorum. | the minority |

From kvnemesis we took the idea that makes history checkable: tag each write. Here the tag is the receipt. The branching demo is
the direct precedent for bisection, and shows its assumption: the answer flips once.

## Why a sum does not flip once

- A transfer that is lost, doubled, refused or misrouted as a whole keeps the total.
- Stores replicate values, so a wrong row on one copy heals at its account's next write.
- A copy that skips a transfer keeps its total until an innocent commit heals one of the two accounts. The sum flips there.
- Errors cancel.

So the search needs a test that stays false once it is false. A history tally hashes each change together with its version, and
tallies add, so a window is bad exactly when one of its parts is. The first bad part holds the first bad commit.

## Four designs, measured

| design | what it does |
|---|---|
| sums | Each copy's sum and row count every 2 s, then bisection on the sum. |
| snapshots | The same snapshots with fingerprints, compared between copies. The search bisects keys, then point reads. |
| point reads | Snapshots, plus each touched account against the log in every window, plus probes. This is what a store without row history gets. |
| full tallies | Snapshots, every commit from row history, the log, and probes. |

The first two cannot be switched on in a real run, so all four were run on the in-memory store of the audit's tests, with the real
tallies, search and judge (`DesignComparison`, 20 seeds). It is the full load at a fortieth: 50,000 accounts, Zipf 0.9, 375 commits
a window on average, 8 windows a snapshot. One strike, on `replica-2` where a copy applies, and the equal of 10 s to catch it.
Each cell is **caught / exact** of 20. Exact means the right copies and the right commit, or no commit where none is to blame.

| bug | sums | snapshots | point reads | full tallies |
|---|---|---|---|---|
| `lost-update` | 20 / 20 | 20 / 20 | 20 / 20 | 20 / 20 |
| `torn-replication` | 7 / 7 | 7 / 7 | 16 / 16 | 20 / 20 |
| `skipped-stream-entry` | 11 / 0 | 12 / 12 | 19 / 19 | 20 / 20 |
| `duplicated-stream-entry` | 6 / 6 | 6 / 6 | 9 / 9 | 20 / 20 |
| `lost-acked-commit` | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| `silent-corruption` | 20 / 20 | 20 / 20 | 20 / 20 | 20 / 20 |
| `torn-commit` | 20 / 20 | 20 / 20 | 20 / 20 | 20 / 20 |
| `aborted-but-applied` | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| `applied-twice` | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| `misrouted-credit` | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| `skipped-replica-entry` | 11 / 0 | 12 / 12 | 19 / 19 | 20 / 20 |
| `late-leg` | 0 / 0 | 0 / 0 | 3 / 3 | 20 / 20 |
| `reordered-stream-entry` | 7 / 7 | 7 / 7 | 14 / 14 | 20 / 20 |
| `bit-rot` | 13 / 0 | 13 / 13 | 16 / 16 | 20 / 20 |
| `premature-snapshot` | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| `collected-snapshot` | 0 / 0 | 0 / 0 | 20 / 20 | 20 / 20 |
| **all 320** | **115 / 80** | **117 / 117** | **276 / 276** | **320 / 320** |
| 100 lost updates | 20 / 15 | 20 / 15 | 20 / 19 | 20 / 20 |
| cost: rows read for each commit, on four copies | 66.7 | 66.7 | 117.4 | 82.7 |

- Bisection on the sum never named a skipped commit: it blamed the innocent commit that healed one account, 22 times of 22. It
  blamed a commit for rot 13 times of 13. With 100 lost updates it was wrong 5 times in 20.
- Full tallies read 24% more rows than sums alone, because snapshots dominate: 67 rows a commit against 12 for history.
- Point reads cost more than history and catch less. They are the fallback, and no alternative.

Limits of this measurement: the model's bugs follow the reference store's but are not the same code. A smaller bank is hotter at the same
skew, so rows heal somewhat sooner than at full size. The model takes its snapshots only at settled versions, so sums and snapshots
could not catch `premature-snapshot` by luck, as the snapshots of real runs sometimes did. Cost is rows, not time.

That program went with the audit that it measured. To repeat it, check out `bce624a`, and after `./ledgerwatch bugs` and `mvn -pl audit -am test-compile`:

```
java -cp 'audit/target/test-classes:cli/target/lib/*' io.ledgerwatch.audit.search.DesignComparison 20
```

## The shape of the search

**How many ways.** Each round reads its whole span again, so rounds cost 1, 1/16, 1/256 of the window with 16 ways, against 1, 1/2,
1/4 with two. Sixteen was chosen by that reasoning and not tuned. The search stops on a count of rows and never on a width,
because MongoDB's versions jump by 2^32 each second.

**It was needed less than expected.** The plan was for one search over 2.4 million commits. But the audit cuts a window at every
heartbeat, also when it runs 40 s behind. In such a run at 60,000 commits a second, the failed window held 12,872 commits. One round
and one raw read of 805 named the commit, 0.5 s after the search began, and 0.3 s of that is a deliberate pause.

**A wrong guess.** Without history, the first version searched up to 16 wrong rows, one by one, in key order. With 100 lost updates
it named the first in 3 runs of 20, which is worse than the plain sum. Testing all the wrong rows together at each step made it 19.

**Snapshots.** Where continuity holds, a snapshot follows from the one before and the history between. So the later snapshots of a
damaged copy, which all fail, need no search at all.
