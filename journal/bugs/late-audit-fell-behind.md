# An audit that was 40 s late fell far behind

**Found by** a model tester at the full load.

**How it showed.** With no old reads a torn commit got no commit in one run of two. With no history its report took two minutes.

**Cause and fix.** Several costs grew with how late a read is. Each figure is one run on 8 cores of a busy machine, unless it says 4, at 60,000 transfers a second.

| cost | change | result |
|---|---|---|
| Rolling a snapshot back copied and indexed all later changes again and again, on network threads, so auditors fell silent. | `NetChanges` merges in place. | With no old reads: reported after 44 s, not 59 s, of which 40 s are the delay. Auditors took 2.3 GB, not 5.8 GB. Both runs named the commit. |
| A log node decoded a whole stream for each question about transfers. | It skips blocks by their cursors. | With no history: still no finding after 85 s. |
| The reference store walked about 90 changes of each slot, for both ends of each window. | `Shortcuts` into long chains. | Storage nodes took 231 CPU-seconds, not 297. Still no finding after 85 s. |
| Each window fetched the records of about 15,000 aborts. And the leader took the delay for a history that had ended, and read every copy whole. | The log is first asked which aborted. The wait counts from the first window. | Together with the above: reported after 69 s on 4 cores, where 70 s is the promise. |
| The look for a split asked for all unverified history in one answer. | `LongHistory` reads it in parts, and keeps little. | The split gets its commit in the simulation. |

The changes were then written a second time, and the bug with no history was reported after 66 s, in one run on 4 busy cores.

**Wrong guesses.** That the log's decoding was the whole cause with no history. And that the cap on a search's answer cost the torn commit its name: that search fetches only a slice of one window.

**Test.** `LaterChangesTest` and `TableTest`; `LittleRoomSimulationTest`. `KnownAborts` and the wait have no test of their own.

**Cost.** A storage node keeps a byte for each change of a row that is read far back.
