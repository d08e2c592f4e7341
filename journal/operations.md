# Many legs, holds and shared limits

## The problem

Every transfer updated two or three rows that always exist. So a run could not meet a lost insert, a row that comes back, or write skew.
Six ordinary ledgers were tried as a new user would try them. All six were refused or failed though they were right, and five of six planted mistakes were caught only by SQL that the user wrote.

## Holds: what an absent row is

A review listed about ten classes that take an account's row to exist: the rolling back of reads, the judging of followers row by row, the search after a loss, and the readers. To all of them an absent row and junk were one value.

| option | cost | outcome |
|---|---|---|
| Teach each check that a row in the holds' range may be absent | about 60 places read a balance, and 20 more test for absence | Not built. Every later check would have had to know it too. |
| Show an absent hold as a row with 0, in one wrapper of the store (`HoldRows`) | one class of 200 lines; a page with a hold in it is copied once | Chosen. No check has a case for holds. |

The wrapper fills a scan's gaps with zeros, and turns a write of 0 into a delete. A row that really holds 0 reads as junk, so a delete that leaves an empty row is still seen.
The simulation's first 1,000 seeds with holds needed no change to any existing check. The price is that evidence and findings show 0 for an absent hold, and each finding says so.

The plan was to put holds in a fixed, high range of keys. They follow the accounts directly instead. Arrays that are sized by the bank, the claim of a prefix and the layout of pieces then needed only `Bank.size()`.
The cost is that a follower may keep an earlier run's rows in that range. The launcher therefore inserts and deletes each hold once (`LeftHolds`). A leader may not do that: a deposed leader's late insert would be a false alarm in the middle of the load.

## Money must not drift

Three draws looked harmless and would have starved a long run.

- A capture to any account drains the holds' fixed payers. Paying the payer of any other hold still moves all money to the holds with the smallest amounts. So two partners have one amount, and pay each other.
- Further legs that are all payees drain the hot first account. Each is now as likely a payer.
- With four currencies the hottest account is 30% of its currency, and a payee is never the payer. It paid about a sixth more than it got, which a unit test showed. Payer and payee now swap by a coin. Plain transfers keep their draw, which has a smaller bias.

## Shared limits: where the state lives

A placing may break a limit whose other hold was placed many windows before.

| option | outcome |
|---|---|
| Check each snapshot, and let no operation end a hold whose partner exists | A second skewed commit can heal the breach between two snapshots. Rejected as a false pass. |
| Summarize each piece as masks of what it needs and leaves | The summaries do not add in any order, and tallies do. |
| Carry the pool's state in the progress | It needs a migration, and a rule for every gap and takeover. |
| List the operations on the 32 limited holds in each tally, and walk back from the snapshot | Chosen. The snapshot gives the state at the end, so nothing is carried. |

The limit was at first judged only once a stretch had passed every other check, since a replica that skips a void would otherwise be accused of a broken limit too. That lost breaches, and [the state is now carried in the progress after all](one-lifecycle-for-checks.md).
Two wrong guesses showed in the simulation. The finding first named only the copies that had a snapshot, and so seemed to clear the others. And a breach that a replica with its own positions showed first was filed with bounds, though the first member named the commit a moment later.

Rivals share no account. With one payer, the payer's row stops the second placing before the insert is tested at all. They are sent in a call each, because PostgreSQL runs a batch in series. At repeatable read it then broke a limit with the run's first pair of rivals.

## A team's own ledger

A hold is a lasting escrow account there, so the wrapper is left out and the same tallies apply.

For UUID keys, mapping numbers to keys in every reader of the adapter would have touched the scans, both readers of the WAL and the followers. The run instead adds a column of numbers to the table that the setup has made, and passes keys to the functions. It is about 50 lines, and no reader changed.
MySQL and MariaDB do the same. A subquery that looks the key up would suit any type of column, but a function may not write a table that its calling statement reads. So the writer works the key out, and passes it as text.

### An overdraft limit

| option | cost | outcome |
|---|---|---|
| Let the audit read signed numbers | "not a balance" is -1, and over 60 places on hot paths read a balance or test its sign | Not built. |
| Tell teams to add the limit to their balances | nothing | That tests a ledger which they do not run. |
| Add the limit in a wrapper of the store, as for holds | 100 lines, which share a base class with `HoldRows` | Chosen. No check changed. |

A finding takes the limit off again in the one function that makes findings, so a report agrees with the team's own `SELECT`. Evidence keeps what the checks saw.

### Comparing its other tables

| option | outcome |
|---|---|
| One digest from each member, once it shows the last heartbeat | Enough to agree. It would accuse a member if anything else writes to the table between two reads, such as a job that empties an outbox. |
| Follow those tables in the WAL and the binlog | It would name the commit, and needs a decoder for every type of column. Not built. |
| A hash that the server works out | Quicker, and [it has been wrong before](bugs/digest-of-the-server.md). |
| Rounds of digests, with a new heartbeat between them | Chosen. One round that agrees passes. Three equal rounds that disagree, with the same receipts on all members, fail. |

We expected a stranger who writes with every commit to keep a lagging member from ever agreeing. In the simulation such runs passed, because each member is read just as it first shows the awaited heartbeat.

## A late request of an earlier run

A transfer to an empty slot fits any run. On a fleet it now also reads the run's mark (`WithinARun`). Fences do not, since they must settle transfers in a store that has lost the mark with everything else. One machine does not either: its prefix cannot be claimed while its processes live, and the read would keep the first seconds of each run from being spelled.

## What real systems showed

Forty fresh seeds had eight legs, three currencies, holds and, where the store takes them, shared limits at serializable. They drew faults and no ingredients.

| store | seeds | faults | passed |
|---|---|---|---|
| reference | 5 | 13 | 5 |
| PostgreSQL, with its subscriber | 6 | 15 | 6 |
| MySQL | 5 | 12 | 5 |
| MariaDB, with replicas and as Galera | 6 | 15 | 6 |
| MongoDB | 5 | 13 | 5 |
| etcd | 5 | 13 | 5 |
| a Kafka topic | 5 | 10 | 5 |
| a subscriber that is held back | 3 | 6 | 1 |

None failed. The other two were inconclusive, because no payment of eight legs committed. The machine's load average was over 300 then, a median transfer took 0.4 and 1.1 s, and PostgreSQL refused most of the long ones at serializable. On a calmer machine the same plan passed four seeds of four, those two among them.

`etcdctl make-mirror` copies every key again when it starts, and deletes none. After a restart the mirror kept seven holds that had been captured meanwhile. With no restart it passes.

## What an independent trial found

A model that had not written these features wrote two ledgers from the manual alone, one for PostgreSQL and one for MySQL and MariaDB. They had keys of `uuid`, `varchar` and `binary(16)`, two currencies, four legs, holds, a shared limit and an overdraft. The sound ones passed, and each planted mistake in the functions was named at a commit, with the exception below. Three things were wrong.

| what was seen | cause | change |
|---|---|---|
| Eight values were changed on a replica, each in a table of its own, and only seven tables were reported. | MySQL and MariaDB print six digits of a `float`, so 1234567 and 1234568 had one hash. | A float is read as a double. |
| A history trigger that copies `OLD.*` broke on the added column of numbers. The run took 101 s to end as inconclusive. | The rehearsal paid from account 0 to account 1. With currencies a sound ledger refuses that first, so the rest of its code was never tried. | It pays within one currency. The run is refused in 6 s, and the message says how to avoid the added column. |
| A ledger that put money into an account of its own making failed with no commit, on MySQL and MariaDB. | That row has no number, and the binlog's reader took it for an event that it could not decode. | It is a stray row, as on PostgreSQL, and its commit is named. |

An invisible column would spare the history trigger on MySQL and MariaDB. It was not tried, since PostgreSQL has none and the manual would then need two rules.

Such a row was also reported as a `damaged-row`, because a scan of the table had it and no range of numbers did. Every snapshot now reads it as a stray row, under the key that the history gives it, and the comparison of the two paths leaves it out. A real run on PostgreSQL with one such row gave two entries before, and one after, as did a run on MariaDB after the change. Several such rows share that key, so the second seems to be inserted over the first. That still gave a second entry on MariaDB. To tell them apart, every reader of a log would need the column of keys.

Of the six ledgers that were refused before, one still cannot run as it is: a ledger that opens accounts during the load. No operation asks for that, and the row fails as `malformed-row`.
