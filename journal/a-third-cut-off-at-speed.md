# A third cut off, at a million a second

## The question for 300 machines, written before any was started

The one such run took 74 s to report a lost commit, and 14 auditors ran out of heap. Its thread dumps gave several causes, and each is mended and has a test.
But 32 cores cannot carry that rate beside 130 auditors, and the simulation leaves out the cost of rows. So only 300 one-core machines, the fewest that reach the rate, can answer this:

With those causes gone, does one leader stay in the lead, is the bug reported within 30 s, and does a sound store pass? What keeps the leader busy, and what does a run wait for after a finding?

## The causes

The thread dumps, and each machine's CPU and traffic, showed a chain. The changes were made together, so what each gains alone is not known.

| seen | cause | change |
|---|---|---|
| Every leader was in `Bookkeeping`, at 100% of its core | The workers that were cut off left 45,000 fences. Each went to the leader and back in every report and order until it was firm, which needs its log group's quorum. | The deputy remembers what was found, and reports 2,048 at a time. |
| A leader made itself the deputy of all ten cells | It was too busy to hear any reader in its first second. | It waits 8 s before it takes rows, and keeps its deputies meanwhile. |
| 112 calls failed on tally threads, and 14 auditors died | Searches asked for rows of history, probably all since the last verified snapshot. An answer over the size limit counted as the auditor's failure, so up to twelve others were tried. | That is a refusal. History in hand takes at most a quarter of the heap, and one question a twelfth. The leader takes a 24th for one question. |
| Leaders took in 50 MB a second, and parsed slots | A worker's hint had every slot read, and an audit that was only behind looked like a history that had ended. | In a large run the hint waits 15 s for the ledger check, and no copy is read as it is while all are behind alike. |
| Readers worked out receipts again and again | A deputy asks again after 2 s. | Equal questions share one answer. |

Making reads take turns was rejected: nobody knows a piece's size before it is read, and a silent copy would hold the turns. So work that no longer fits is dropped.
The audit's oldest read is exempt, or nothing might ever finish. One piece that is larger than the heap therefore still ends its auditor.

## What 300 machines showed

1,200,000 a second were asked, of 200,000,000 accounts. A third of the harness was cut off at 20 s, and `lost-acked-commit` struck at 26 s. The visit took 74 core-hours.
Its build logged the leader's progress, and had a trial of `ReadPace` that lets a fifth of the readers be late. That trial is not in the product.

| the leader | bug | result | largest node |
|---|---|---|---|
| stays | yes | reported in 1.3 s, named in 3.1 s, proven first | 0.95 GB |
| is cut off too | yes | 13.6 s and 16.7 s, proven first | 1.8 GB |
| is cut off too | no | passes: 886,819 verified a second. The lead changed once more, after a stall of 6 s | 2.0 GB |
| the same, under a profiler | no | passes: 722,089 | 1.6 GB (auditors) |

The profile found two more things, which were mended afterwards. A leader whose bank another had opened went on hashing the opening balances into the load, on the thread that searches need.
And each order spelled out all its stretches again, which was an eighth of a successor's samples.

**A wrong guess:** that the slow end after a finding was the leader weighing all accounts by itself. Only a lost history leads there. The auditors now do that for a large bank, but no test or run has tried it.

## What is left

A successor starts from the last verified snapshot, up to 15 s back, and needs 15 s or more to catch up. In the first sound run its ledger check was over 30 s behind, so a lost commit could still be reported late there.
