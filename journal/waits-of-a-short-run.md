# The last second of a run, and what an idle harness does

All figures are single runs on three cores of a busy machine.

## Stopping the nodes

A run on the reference store went on for over a second after its verdict.

| | until the last other node had ended | until the command had |
|---|---|---|
| as it was | 0.24 s | 1.25 s |
| each node closes its network first (commit 60a4c9b7) | 0.42 s | 1.20 s |
| **commit nodes are not waited for** | 0.30 s | 0.46 s |

The guess was that each JVM waited for its threads in system calls. In fact the three commit nodes were still closing Ratis when their second ran out, and were killed. Now they are killed as soon as the others have ended.

## At 100 transfers a second

A profile of the eight harness nodes for 12 s showed 0.31 cores, and no single cause.

| threads | share |
|---|---|
| network | 35% |
| the auditor's loop | 24% |
| readers | 10% |
| saving facts | 7% |
| the log | 6% |

Reading and writing JSON is 18% of it all, and fsync 2%. So 0.2 cores needs fewer messages, and their periods are also the times in which a dead leader or reader is replaced. That was not tried.

Nor was a first leader that does not wait out the election's second of silence, and then 0.6 s to settle in.

## The other commands

| command | small input | large input |
|---|---|---|
| `--version` | 0.6 s | |
| `check` | 1.0 s | 0.8 s for `full.toml` |
| `replay`, `status`, `trend` | 1.2 to 1.3 s | not timed |
| `history` | 1.3 s | 1.9 s for 425,986 transfers |
| `balances` | not timed | 2.4 s for 1,000,000 accounts, under load |
| `collect` | 2.2 s | 2.6 s for that run |
| `doctor` | 21 s, of which half is starting etcd | |
