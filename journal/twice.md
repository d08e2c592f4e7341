# The last step towards twice the rate

## The problem

With [the harness](path-of-a-row.md) and [the store](path-of-a-row-in-the-store.md) reworked, `examples/benchmark.toml` verified 1.72 times what 0.5.0 did on 32 cores. The aim was twice.
The run left about nine of its cores idle. Each worker node has a bounded number of attempts in flight, so the rate follows the time of a round, and a round waits for whichever node has stopped.

## What changed

| change | where it applies | why |
|---|---|---|
| Young heaps of 640 MB in place of 256, touched at the start | top speed for 20 s or more, on one machine with 24 cores and 3 GB for each such node | A collection stops its node. Its length follows what survives, so it comes more rarely and is hardly longer. |
| Four compiler threads, which inline less | top speed on many cores | The first ten seconds ran at half the rate. |
| Load starts a quarter higher, and has twice the slots | top speed on a large machine | The rate had outgrown both. |
| 16 entries of the commit log in flight, not 8 | the reference store | A slow sync then holds up fewer requests. |
| A storage node keeps 128 MB of spare blocks, not 32 | the reference store | Blocks that are made anew lengthen collections. |
| Checkpoints are up to 30 s apart, by the table's size | a table of over 10 MB | Under load each row is fetched from far back in the history. |

## What they gained

Thousands verified a second in 60 s, on 32 AMD EPYC cores. The three builds ran in turn, and every run passed. The host was crowded during the first round.

| build | first round | second | third | memory | longest 99th percentile of a second's waits |
|---|---|---|---|---|---|
| 0.5.0 | 762 | 855 | 871 | 22 to 24 GB | 165 to 252 ms |
| before these changes | 1,439 | 1,579 | 1,557 | 26 to 27 GB | 313 to 419 ms |
| with them | 1,494 | 1,702 | 1,742 | 42 to 44 GB | 434 to 749 ms |

So they gain 9% together, for 17 GB, and the worst second waits longer. A machine with less memory keeps the smaller heaps.
Each change was first tried by itself in runs of 20 s, but those figures were lost with the machine that held them.

A later series ran commit 97f31a53 against 0.5.0 on a crowded host. Each cell has the thousands verified a second for the usual plan and for one with another seed, bank and skew, then the seconds that the cores waited for the host during both.

| build | first round | second | third |
|---|---|---|---|
| 0.5.0 | 350 and 375; 1,483 s | 644 and 584; 560 s | 768 and 535; 637 s |
| 97f31a53 | 885 and 854; 1,023 s | 1,553 and 1,534; 1 s | 1,129 and 1,271; 851 s |

Its one quiet round is no quicker than the build before these changes was on the other machine. The 9% rests on three pairs of runs, whose ranges overlap. **Twice is not shown: the medians give 1.99 and 1.75.**

## What stands in the way

The first ten seconds still run at under three fifths of the later rate, while the JVMs compile. Three attempts in ten abort, against 18% in 0.5.0, so more in flight buys little. A transfer takes 14 µs with start-up, against a roofline of 6; [the store's entry](path-of-a-row-in-the-store.md#the-result-and-each-role-beside-its-roofline) has each role, as it was before these changes.

## Larger entries for a fleet

On 300 machines, a carrier took at most 1 MB of requests for each answer of the resolver, which allows about 2,000,000 attempts a second. The rate also dipped after 30 s, as if a heap grew.
A carrier now takes 4 MB, and a large bank's heaps are sized for its pinned history. It was in the last row above, but one machine has no carrier, and that bank is too small for the heaps to change. It was left out until [300 machines had measured it](where-the-time-goes.md#the-fifth-visit), where it gains 16%.
