# A pass must cover every witness

## The problem

Six places shaped a pass, and three of them dropped what a witness knew. With the store and all three log nodes put back by 0.8 s, 3 of 4 runs
passed, with about 900 acknowledged transfers gone. With every node wiped under a live launcher, 2 of 2 passed. With a worker left dead and its replies
in the run's folder, 3 of 3 passed, because the close gave up on it after 4 s. A heartbeat was not worth a write to disk, the log dropped any reply that it had no
settlement for, and the launcher took nothing but exhibits from a node that looked out of date.

## One verdict

`Verdicts` takes merged facts, and `Ending.of` is its rule. A leader's ending is only a fact: a proof, or its reasons for giving up. The first try let every obstacle
bar a pass. That is wrong for a leader that was cut off from the workers and filed `load-lost` while another finished the run. So each reason says whether a proof
discharges it (`ReasonCode.yieldsToProof`): those that mean "I could get no further" do, and no others.

## Placing an old heartbeat

After a restore the chain regains its height, so the highest heartbeat says nothing. All options but the last were only reasoned.

| option | verdict |
|---|---|
| Compare ordinals when facts merge | Misses a witness that turns up late. |
| Nonces from a seed for each term, kept in the row | Changes the row's format, and still needs the list of terms somewhere. |
| Look the mark up in the store's history | History is trimmed, and some stores have none. |
| Keep each term as a fact: what it built on, and its last acknowledged heartbeat | Chosen. Sorted by their starts, each term must begin at or above the end of the one before. |

The test is pure and has no clock, so `collect` finds a fork between two folders that never met. Only the newest term is sent while the digests agree.
No term covers heartbeats whose replies were all lost, so [the history does](bugs/heartbeats-hide-behind-unheard-ones.md).

## Marks of transfers

The first plan was a mark for every stream in the facts. A fleet has thousands of streams, facts travel five times a second, and no rule for dropping an old mark
was safe against a witness that returns hours later. The log already keeps a closure for every stream, so marks go there, as replies. A commit beyond the end is
kept as a dispute with no settlement, which is `records-lost` and a candidate for the search of the slots. The reply file needed no new format: it just keeps its last page with a commit.

The new schedule then found what that misses, in 1 of its first 150 seeds: with two log disks wiped no stream closes, so nothing can be handed in, and a live worker's knowledge never
reached the audit. So the 64 latest marks also travel as facts, from the order to stop on or while a hand-in is pending.

At first a launcher spoke only at the close. A real run then named a loss after 70 s, as load was paused until `max_pause`, and a night would have taken hours.
So it speaks as soon as a worker is absent. It hands in twice. A worker that is only cut off can hear replies until its stream is fenced, so the first reading vouches for nothing.
A launcher may itself be stopped through the close, and a host may come back for `collect`. So the proof keeps each stream's length and the settlements that had no reply, and disks
are held against it afterwards. The 4 s that the close still waits for a silent node therefore decide how full the finding is, and not whether a disk is heard.

## Replies that cannot be had

Log nodes used to guess from their own ticks whether they had been listening. That passed a wipe during a pause of 0.18 s, and barred every power cut. It is gone.
The leader now asks the store for its `tail` tokens. It needs a time before the open transfers, and the progress gives one for free: a window is verified only when
every earlier transfer is settled. That is 2 to 5 s too early, so a crash just before a wipe bars a pass that an exact time would allow. A token in each stream's records would be exact, and
needs a new log format and every worker polling the store. The excuse is written to the closure, since a later crash must not undo it and a list in the facts would grow all night.

A worker that outlives its quorum names one commit that it holds, and only that commit staying unheard bars the pass. The stall after 1.5 s was the obvious signal, and too
late for a worker that is wiped half a second after its log; it speaks after two ticks of waiting.

## Fences and markers

| option | verdict |
|---|---|
| Join fences with the history, like receipts | Reasoned only. Copies without history show none, and gaps need a rule. |
| The fencer reads its fence back | Reasoned only. Misses a fence that is applied and then lost with a tail. |
| The leader reads it back after a later heartbeat, and the settlement is not firm until then | Chosen. A new leader needs no state, as the progress cannot pass such a transfer. |

A node must not refuse to probe a row that lacks its last marker: after a wipe that is every row, and nobody would lead. It writes, and the acknowledgement is the evidence.

## Stream ids

A log that goes back forgets ids. An id that comes twice regains its height, so an old mark looks covered; and if the store did not go back, its receipts contradict the new records.
A random incarnation must be in the slots' keys too, where no bit is free, and would need a third segment format. So the epoch itself takes a random step.

The first rule stepped only if the worker could not trust its file and the log knew of some stream. Two tests broke it. A log that went back to before the first stream
granted epoch 1 again. And a volume that is rolled back whole leaves the file looking sound. No disk can vouch for itself, but a process can: a log node that heard the log begin
has forgotten nothing. Now every worker process steps once unless such a node grants its id. Steps at every restart had been rejected, as 20 bits would last about 2,000 of them.
A step is now at most a 512th of what is left of the lower half, so steps fade over some 5,000 restarts, and the upper half stays.

An incarnation of 64 bits would never collide. Two steps from one base do, once in 340 times. That needs the log and the worker to go back together, twice to the same point or past an earlier
step, and a false pass needs every heartbeat's witness gone as well.

## What more seeds found

About 4,500 seeds of the schedule gave five failures, and none was a pass. Two were the simulation's own. In one, the only witness was a log node that was up beside two wiped
ones: no listing was whole, so its streams were never read, and the run was inconclusive. A launcher now reads such a disk too. Two counted one transfer too many. I suspected the new marks;
the cause was older. A stream that opened after the slots were read was taken for a retired one, all of whose transfers are due.
After those fixes, seeds 1 to 10,000 all held, in 13 minutes on four cores.

## Mutation tests

The closing could only be tested through whole runs, about a second each, so its guards moved into `Prover`, which needs no audit. The first run of PIT left 85 of 421 mutants alive.
Those that mattered were a digest that ignored what an exhibit is about, facts that were never saved, a wait for witnesses that began before the log had closed, and three
"later than" tests that "at the same instant" satisfied. Each has a test now. `Closing`, `Hearing` and `Bookkeeping` came later, with the audit and the store mocked; no guard of theirs proved to be missing. The others are listed with the reason why they are harmless.
