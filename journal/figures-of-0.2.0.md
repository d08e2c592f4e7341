# Figures of 0.2.0, and of the builds just after it

These have not been measured since. Unless they say otherwise, they come from 32 AMD EPYC cores with OpenJDK 17.

## The full load

**(0.2.0)** On 5 cores of a busy machine the full load is reached only after about 25 s, when the compilers are done.

**Ten minutes of it lost.** One run, on those 5 cores:

```sh
./ledgerwatch run examples/full.toml --set duration=11m --set 'bugs=[{name="restored-backup",at="30s",for="10m"}]'
```

The loss was reported after 1.3 s, and named after 3.6 s. The commit, the 36,009,444 transfers and their amount equal the store's own record.
Each log node then held 645 MB.

**Naming each bug, with a third of the harness killed** a second before the strike. Three whole selftests, in turn with release 0.1.0:

```sh
./ledgerwatch selftest examples/full.toml --jobs 3 --set duration=27s --set pass.min_load=0.5 \
  --set 'faults=[{at="8s",action="kill",target="harness",share="1/3",for="13s"}]'
```

| | rows that held | slowest name in each |
|---|---|---|
| 0.2.0 | 33, 33 and 32 of 33; one `hidden-commit` was **missed** | 3.5, 4.1 and 2.9 s |
| 0.1.0 | 21, 22 and 22 of 22; one `history-collected` passed | 2.5, 3.0 and 3.3 s |

The [selftest](campaign.md#the-selftest-at-the-full-load-around-030) has the figures of every mode, on machines of 8 cores.

**Through the [remote protocol](../docs/remote.md).** Every call goes as JSON over HTTP and back, with both ends in each node's own process. Three runs:

```sh
./ledgerwatch run examples/full.toml --set duration=40s --set "store.jars=['$PWD/cli/target/lib/adapters/remote.jar']"
```

| | |
|---|---|
| verified a second | 58,456 to 58,804, with no pause |
| the harness's CPU-seconds; peak memory | 472 to 517, or about 12 cores; 6.1 to 6.3 GB |

In a run of 80 s the readers at times read only slices, and the report said so. With that setting and 24 s of load, the selftest's clean run passed, and
`lost-update`, `torn-replication` and `bit-rot` were each named within 1.4 s. All 33 rows of the small selftest hold through it too.

## Overload

```sh
python3 tools/bench/overload.py reference postgresql galera etcd mongodb --cores 0-7
```

It finds the rate at `"max"`, and asks for ten times that. The aims are 80% of the best rate, no pause, no change of the lead, memory that grows by at most a quarter in the second half,
and a bug named in 10 s. Each row is one trial, with runs of 12 to 30 s that include warm-up. The reference store has 2,000,000 accounts, the others 20,000.
The trials on 2 cores shared one machine, and those on 8 had busy neighbours too, so like runs differed by a third and more.

| store | cores | verified a second | at `"max"` | longest lag | named in | missed |
|---|---|---|---|---|---|---|
| reference | 2 | 10,821 | 17,853 | 22.4 s | 7.5 s | the rate; memory grew by 28% |
| | 8 | 184,204 | 204,205 | 5.0 s | 1.8 s | |
| | 32 | 703,285 | 763,932 | 3.1 s | 1.2 s | |
| PostgreSQL, with the subscriber | 2 | 960 | 1,177 | 11.3 s | 1.0 s | |
| | 8 | 4,301 | 4,373 | 5.3 s | 0.6 s | |
| | 32 | 8,157 | 8,513 | 3.6 s | 0.5 s | |
| etcd | 2 | 482 | 522 | 5.3 s | 0.8 s | |
| | 8 | 4,122 | 4,204 | 3.0 s | 0.6 s | |
| | 32 | 4,152 | 4,096 | 3.0 s | 0.2 s | |
| Galera | 2 | 245 | 298 | 6.8 s | 1.0 s | |
| | 8 | 1,928 | 2,095 | 2.8 s | 0.2 s | |
| | 32 | 3,550 | 3,481 | 3.1 s | 0.3 s | |
| MongoDB | 2 | 72 | 133 | 10.8 s | 0.9 s | the rate; pauses of 1.1 s in all |
| | 8 | 989 | 1,185 | 3.6 s | 0.7 s | |
| | 32 | 3,934 | 4,073 | 3.1 s | 0.4 s | |

Every run concluded under one leader. The audit set the pace in the first row, and the store in all others.
The harness needs over half a core at any rate, and three MongoDB members beside it [leave little of two busy cores](small-machines.md).

## Stalls when a node is lost

24 machines at 180,000 transfers a second, and 100 at 300,000, with one node killed, paused or cut off for 4 s every 20 s. A stall is the longest
time in which fewer than 10,000 transfers committed, traced on the commit nodes in a build made for that. Every run passed.

| node | stall |
|---|---|
| the commit leader | 0.53 to 1.86 s; over 1 s in 4 of 12 losses |
| the lead auditor | 0.12 to 2.61 s |
| a storage node of the primary | at most 0.57 s |
| any other | at most 0.25 s |

## A night

**(0.2.0)** The faults of [night.toml](../examples/night.toml), at `rate = "max"` and skew 0.6, on 12 machines of 8 cores: 4 shards, 12 worker nodes, 6 auditors and
2 log groups. One run of 35 min 30 s. It passed, 2.6% short of the 1.73 billion transfers that eight hours of the full load make.

| | |
|---|---|
| verified | 1,685,788,038 transfers; 776,464 a second |
| faults | 22, with 11 pauses; 189,795 outcomes settled after doubt |
| listed as not checked | the last replies of 133 streams; rows of two replicas that the readers had no time to read back |
| largest node on the first machine (the others were not collected) | 2.8 GB of memory, 3.2 GB of disk |
| `report.json` | 196 KB |
