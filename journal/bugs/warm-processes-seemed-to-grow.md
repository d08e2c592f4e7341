# A campaign's processes seemed to grow by 1 MB a run

**Found by** the first measurements of [warm seeds](../warm-seeds.md), which did not look for the cause. **It is warm-up, and levels off.** Nothing was changed.

A campaign of 40 seeds on the reference store ran with native memory tracking. Resident memory, in MB:

| after seed | 3 | 9 | 15 | 21 | 27 | 33 | 39 |
|---|---|---|---|---|---|---|---|
| launcher | 148 | 155 | 161 | 164 | 164 | 166 | 166 |
| auditor | 160 | 165 | 168 | 168 | 169 | 169 | 169 |
| worker node | 150 | 149 | 152 | 156 | 155 | 158 | 158 |

The first twelve seeds do add up to 1 MB each, and the last eighteen about 0.1 MB each. Compiled code explains 7 MB of the launcher's gain, since code that runs once a seed takes many seeds to be compiled. The nodes gained 2 MB of code and 4 to 5 MB of network buffers.
No heap grew by over 1 MB. An earlier campaign of 100 seeds on PostgreSQL found [the same of live heaps](../../docs/performance.md#short-runs-and-campaigns).

The launcher's 20 MB in 38 minutes on Galera was not measured again.
