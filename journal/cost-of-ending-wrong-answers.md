# What ending the wrong answers cost in speed

Release 0.3.0 (`6a3fa415`) and `76c544d9` ran in turn, three times each, on one idle machine of 32 AMD EPYC cores. All fixes are measured together, with the speed work of the same days; none was measured alone.

```sh
./ledgerwatch run examples/benchmark.toml --set duration=12s
./ledgerwatch run --set store.kind=KIND --set duration=12s --set load.rate=max --set load.workers=200 \
  --set bank.accounts=20000 --set bank.total=2000000
```

Every run is listed, in order, and all 30 passed. They are short, so start-up weighs more than in [Performance](../docs/performance.md).

| verified a second | 0.3.0 | `76c544d9` | medians |
|---|---|---|---|
| reference store | 459,576; 599,207; 596,264 | 597,856; **94,716**; 632,643 | 0% |
| PostgreSQL | 4,288; 4,308; 4,357 | 4,953; 4,197; 4,117 | -3% |
| Galera | 2,855; 2,718; 2,930 | 2,978; 2,521; 2,734 | -4% |
| etcd | 4,293; 3,961; 4,261 | 4,241; 3,882; 4,100 | -4% |
| MongoDB | 2,363; 2,554; 2,269 | 2,450; 1,950; 2,436 | +3% |
| seconds that the cores waited for their host, in each round | 9; 3; 2 | 2; 31; 3 | |

The ranges overlap on every store, so the medians show no cost that three runs can tell from noise.

**One run fell to a sixth.** Its report says that the audit set the pace, and names the reads of single rows: [readers that fall behind now lower the load](fast-start.md#readers), where they used to leave rows out.
It was in the round with the longest wait for the host. That rule is meant to cut by half at most, and why it cut deeper was not traced here. No other run named that stage.

On MongoDB the reports now say that the audit set the pace, by the primary's history. Those of 0.3.0 name a member's history as the slowest stage too, but say that the store set it.

## After the readers' rule was mended

The rule had cut a load that was still rising. With that mended (`44c6f59c`), the first command ran eight times on each build, in turn. All passed, and none was paced by the readers.

| verified a second, in thousands | runs | median |
|---|---|---|
| 0.3.0 | 490, 641, 659, 683, 566, 536, 481, 628 | 597 |
| `44c6f59c` | 608, 614, 653, 606, 522, 455, 581, 600 | 603 |

The new build was the slower in six of the eight pairs. It took 2% more CPU, and a run lasted 0.6 s longer. The cores waited up to 81 s for their host, so a cost of a few percent would not show.
