# The last call in a busy fleet

**Problem.** The simulation of 1,000 machines on which every call costs six times as much no longer ended. In 0.5.0 it passed after 28 simulated
seconds. Now it was still closing after 81, and its process had grown to 29 GB.

**Wrong guesses.** The first was that the test had only been starved of CPU. The second was that the load went on for ever, since more reading is
owed now. The load ended after 14 s, and it was the close that did not end.

**Cause.** At the close the lead auditor asks every auditor for its last word, and asked all the silent ones again twice a second. Their answers
were only queued behind its own work. That made 374 calls a second, and the leader was 125% busy. It fell behind until it was replaced, and its
successor did the same. 0.5.0 asked in the same way and just got through. The facts have grown a little since, which is the likely difference.

| option, on that simulation | leader busy | outcome |
|---|---|---|
| Readers tell of their reading only every second, or every two, at the close | 106% | The leader is still replaced. |
| Ask again only once no answer has come for half a second | 124% | The same, on two seeds. |
| Never ask an auditor that has a call under way | 112% | It passes after 27 s. But a lost request would not be repeated before the call is over, also in a small run. |
| Ask at most 8 again at a time, in turn | not noted | Three seeds pass, after 25 to 29 s. |
| Ask at most 16 again at a time, in turn | not noted | Chosen. Three seeds pass, after 25 to 28 s. A run with up to 16 silent auditors asks just as before. |

The leader is still fully busy during that close. Most of its traffic is the auditors' beats, at 1.5 MB a second.
