# Bugs

One entry for each: who found it, how it showed, its cause, the fix and its test. Each is listed once, under its worst harm and its main cause; both are model-labelled.
[The known issues](../../README.md#known-issues) list those that are still open.

## False passes

Since 0.6.0:

- [A backlog died with its reader, and a refused one was never read](backlog-died-with-its-reader.md)
- [A backlog under load was never read back](backlog-was-never-read-back.md)
- [Most of a busy worker's balances were never judged](balances-judged-by-sample.md)
- [An isolation left the manager in reach, and a bridge cut nothing](cut-that-missed-its-links.md)
- [A fault ended early, and the report gave its full length](fault-ended-early-and-counted.md)
- [A fleet's load went on for 6 s with no reader of a key range](fleet-load-ran-with-no-readers.md)
- [A fleet missed a brief wrong read just after a range had lost all its readers](fleet-read-late-after-losing-a-ranges-readers.md)
- [A fleet passed though a copy had changed its past](fleet-reader-dropped-its-first-lists.md)
- [A commit that was hidden for a second passed behind a slow link](hidden-commit-behind-a-slow-link.md)
- [A run passed though an ingredient had never worked](ingredient-that-never-worked-passed.md)
- [A fleet's jobs stopped for good with its first host](jobs-stopped-with-the-first-host.md)
- [With a journal, a replica that kept or repeated a transfer passed](journal-hid-a-kept-transfer.md)
- [A Kafka topic passed with an old value as a row's last record](kafka-lone-repeat.md)
- [A Kafka record of no commit passed at the end of a run](kafka-unannounced-row-at-the-close.md)
- [An outage of the store was put down to the harness, so `max_outage` was met](locked-table-blamed-on-the-harness.md)
- [Members on one machine were given a partition that cut nothing](loopback-members-were-given-a-cut.md)
- [No MongoDB secondary or follower was asked for its sum](mongodb-members-not-summed.md)
- [Stale reads through a router passed](mongodb-reads-through-routers.md)
- [At a low rate no retry raced its original](no-race-at-a-low-rate.md)
- [The order of a copy that lagged by over 15 s was never checked](order-of-a-lagging-copy.md)
- [A team's own `partition` or `isolate` could do nothing, and the run passed](own-cut-that-did-nothing.md)
- [On MongoDB, the search of the past stalled the load and left balances unjudged](past-search-missed-sparse-positions.md)
- [A host's rejoin ended a lasting fault for good](rejoin-ended-a-lasting-fault.md)
- [A ledger that changed its accounts' currencies or keys passed](relabelled-accounts-passed.md)
- [A throwaway member that broke down was repaired, and the run passed](repair-hid-a-members-breakdown.md)
- [A replica's restart excused a balance that the primary made up](replica-excused-the-primarys-read.md)
- [A resumed campaign deleted a run that had found a violation](resume-deleted-a-saved-finding.md)
- [A campaign's seed passed with under a tenth of its load](seed-passed-with-a-sliver-of-its-load.md)
- [Stale balances passed on a store that promises fresh reads](stale-balance-on-a-fresh-store.md)
- [A slow fault damaged a further table, and the run passed](statements-closed-before-a-late-fault.md)
- [A leg that a ledger's trigger swallowed passed for a conflict](swallowed-leg-passed-for-a-conflict.md)
- [`wipe` deleted the files of a running member](wipe-raced-the-supervisor.md)

Since 0.4.0, by harm alone:

- [A check's stored function saw only 21 rows](check-saw-21-rows.md)
- [`collect` gave another verdict than `run`](collect-and-run-disagreed.md)
- [A damaged file of suspicions counted as empty](damaged-suspicions-counted-as-none.md)
- [A fleet passed with a fault that a dead host never applied](dead-host-owed-a-fault.md)
- [`doctor` passed adapters that then accused a sound store](doctor-passed-broken-adapters.md)
- [On shards, a fence still covered a skipped commit](fence-on-a-sharded-store.md)
- [Our own fence hid a commit that a follower had skipped](fence-over-a-skipped-receipt.md)
- [The filters of a MySQL replica with several channels were not checked](filters-of-several-channels.md)
- [`collect` on a full disk called a failed night inconclusive](full-disk-hid-a-nights-failure.md)
- [Galera passed over a statement that no second node had applied](galera-statement-with-no-second-node.md)
- [A changed repeat passed while the reader was behind](kafka-changed-repeat.md)
- [A tombstone deleted a live account, and the run passed](kafka-keys-and-tombstones.md)
- [The rows of a snapshot in a topic were not judged](kafka-snapshot-rows.md)
- [A stale read that never healed passed](lasting-stale-read-passed.md)
- [A wrong balance that came late was not judged](late-balance-was-dropped.md)
- [A late end of the load raised the rate](late-end-raised-the-rate.md)
- [A host that missed one night joined the next](late-host-joined-the-next-night.md)
- [A crash ten seconds later excused a wrong balance](later-crash-excused-a-balance.md)
- [A torn commit that readers had listed passed](listed-commit-forgotten-in-a-gap.md)
- [A store far below `min_load` passed while a standby was away](longer-load-met-min-load.md)
- [Unreadable disks and other losses barred no pass](losses-that-were-only-mentioned.md)
- [A lost host's reads counted, and its suspicions did not](lost-host-kept-its-credit.md)
- [A fleet passed without the faults of a lost host](lost-host-owed-more-faults.md)
- [A made-up balance passed between an account's lowest and highest](made-up-balance-between-bounds.md)
- [A made-up balance on an unordered follower passed](made-up-balance-modulo-64.md)
- [Hidden members of shards were not audited](mongodb-hidden-members-unread.md)
- [A group in which all write is not tested at its default consistency](mysql-group-default-consistency.md)
- [A night lost a violation](night-lost-a-violation.md)
- [A run passed with no read of a single row under load](no-read-under-load-passed.md)
- [An outage that ran into the end of the load was cut off there](outage-cut-off-by-the-end-of-load.md)
- [Two kinds of wrong total were excused](own-total-excused.md)
- [A wrong total of the store's own passed](own-total-not-owed.md)
- [A copy mended its past before the audit read it](past-mended-before-the-audit.md)
- [A pause could outlast `max_pause` and pass](pauses-that-did-not-count.md)
- [A wrong piece of a snapshot passed once its auditor had died](piece-of-a-dead-auditor.md)
- [A subscriber's trigger left an update out, and the run passed](postgresql-trigger-skips-an-update.md)
- [Release 19's second count of skipped updates was not read](postgresql-update-deleted.md)
- [Readers that were behind passed commits over](readers-passed-commits-over.md)
- [At repeatable read, a ledger that paid a racing retry twice passed](repeat-hidden-at-repeatable-read.md)
- [After the whole harness restarted, all unverified windows became one](restart-merged-the-windows.md)
- [A list with half a transfer was forgotten](second-list-failed.md)
- [A second try hid an inconclusive run](second-try-hid-an-unlisted-run.md)
- [A store that stayed slow after any fault met `max_p99`](slow-for-good-met-max-p99.md)
- [`collect` met `max_p99` without the slowest host's records](slowest-host-missing-met-max-p99.md)
- [A logged statement made money through a view, and the run passed](statement-through-a-view.md)
- [Commits that no history showed counted as verified](stretch-that-no-member-showed.md)
- [`trend` called an unfinished night a pass, and refused every night after an empty one](trend-passed-an-unfinished-night.md)
- [Five commits in 15 s passed at the highest rate](trickle-at-max.md)
- [A wrong read passed if the question about it failed](unsettled-read-passed.md)
- [A worker read more than the whole bank, and the run passed](worker-read-more-than-the-bank.md)
- [Workers read wrong receipts and balances, and did not notice](workers-did-not-judge-values.md)
- [Workers were given made-up rows, and the run passed](workers-took-made-up-rows.md)
- [A wrong balance passed if the lead auditor died](wrong-balance-lost-with-the-leader.md)
- [No balance was judged while the audit lagged by over 20 s](wrong-balance-while-the-audit-lagged.md)
- [A wrong read was lost with the node that saw it](wrong-read-died-with-its-node.md)
- [A wrong read waited in memory on a copy with no tokens](wrong-read-waited-for-tokens.md)
- [A restart excused every empty answer](empty-after-a-restart.md)
- [A made-up heartbeat excused wrong balances](made-up-heartbeat-excused-balances.md)
- [A mended past passed beside an area that nobody listed](mended-past-beside-an-unlisted-area.md)
- [Time counted as read while a copy listed no commits](reads-counted-while-lists-failed.md)
- [A leg that two reads agreed was missing was forgotten](wrong-row-left-to-the-audit.md)

A guess was taken for a fact:

- [After one `restore`, every later crash of that node was excused](crash-after-restore.md)
- [A failover whose command only failed was listed as applied](failed-failover-counts.md)
- [A fleet passed, and listed a fault that never ran](fault-that-never-ran.md)
- [A deleted binlog passed as a state transfer](galera-lost-binlog.md)
- [A kill was taken for a state that lasts](kill-taken-for-a-lasting-state.md)
- [A pause far longer than `max_pause` passed](long-pause-passed.md)
- [Time in which no transfer committed counted as load](no-commit-counted-as-load.md)
- [The run's own new slot excused lost history](postgresql-own-new-slot.md)

Nothing looked there:

- [A follower went unread while the first member was away](follower-unread-while-its-lender-is-away.md)
- [The break at a Galera node's crash hid commits](galera-commits-in-a-break.md)
- [An edit on one Galera node passed if it was undone](galera-local-edit-undone.md)
- [A lost heartbeat hid behind ones that nobody heard of](heartbeats-hide-behind-unheard-ones.md)
- [A member with damaged receipts passed](member-receipts-damaged-at-rest.md)
- [MongoDB's history missed damage that the next commit overwrote](mongodb-shared-read.md)
- [An ordered follower dropped a leg, and a later write hid it](ordered-follower-drops-a-leg.md)
- [The commits around a promotion got only a snapshot](postgresql-gap-after-promotion.md)
- [A receipt in the wrong row passed](receipt-in-the-wrong-row.md)
- [A receipt that every copy lost in a gap passed](receipt-lost-in-a-gap.md)
- [Replies of a remote adapter that were out of range were believed](remote-replies-out-of-range.md)
- [A wrong read of a whole second can be missed](starved-readers.md)
- [A store drops its tail with no crash, while a worker is wiped](tail-dropped-beside-a-wipe.md)
- [A follower with borrowed history could hold any wrong receipt](wrong-receipts-on-a-borrower.md)

A store, library or system did not behave as assumed:

- [The server's digest was believed](digest-of-the-server.md)
- [MongoDB 6.0 hid what `applyOps` wrote](mongodb-apply-ops.md)
- [Rows that a MongoDB `$out` or rename brought were never checked](mongodb-collection-replaced.md)
- [A restart of MongoDB 6.0 left commits checked by snapshot only](mongodb-restart-of-six.md)
- [Two table rewrites could make money and take it back unseen](postgresql-rewrite-round-the-history.md)
- [A subscriber left out updates, and the run passed](subscriber-drops-updates.md)

A race, or knowledge that ended with a process:

- [`collect` passed a run whose launcher was killed](collect-passed-killed-launcher.md)
- [A fault that struck after the last audit counted](fault-after-the-last-audit.md)
- [A stall that began with a killed harness passed](killed-harness-in-no-pause.md)
- [Late word of an earlier commit splits one stall in two](late-word-splits-a-pause.md)
- [A borrower's skipped commit could be overwritten before it was looked for](skip-overwritten-on-a-borrower.md)
- [Time with no leader was in no pause](time-with-no-leader.md)
- [A fleet passed after an outage longer than `max_pause`](whole-fleet-outage.md)
- [A reader's objection came after the verdict](objection-behind-its-tally.md)

Another run's or owner's things were taken for this run's:

- [`collect` passed a night whose load never began](collect-mixed-nights.md)
- [An earlier run's receipts stood for this run's](receipts-of-an-earlier-run.md)

A failure was dropped:

- [A partition that never happened was reported as applied](partition-on-full-disk.md)
- [A wrong piece of a snapshot was dropped with the rest](piece-of-a-collected-snapshot.md)
- [A wrong opening snapshot was dropped, and the run passed](wrong-opening-dropped.md)

## False alarms

Since 0.6.0:

- [A campaign ran a team's ledger under conditions for which it was not written](draw-changed-a-ledgers-conditions.md)
- [A journal on a user's cluster had no gate for its followers](followers-option-dropped.md)
- [A sound MySQL group failed when a member rejoined, or when it was renamed](group-blocks-and-names-misordered.md)
- [The journal listed a payment before the commit that it had waited for](journal-misordered-a-wait.md)
- [A lagging reader behind a balancer showed the last run's cuts](journal-of-an-earlier-run.md)
- [A lagging member's heartbeat from the last run was taken for a fork](last-runs-heartbeat-made-a-fork.md)
- [The manual's dialect for HSQLDB did not lock](lock-account-did-not-lock.md)
- [On MySQL, an online swap of a ledger's table failed a sound run](mysql-swap-failed-a-check.md)
- [A pooler of transactions as the writer's endpoint failed a sound PostgreSQL](pooler-shared-the-runs-sessions.md)
- [Our time zone and found-rows flag made sound ledgers fail](sessions-changed-a-ledger.md)
- [The sound reference store failed with holds and no old reads](snapshot-without-a-deleted-hold.md)
- [A campaign that a signal stopped exited 1 with no violation](stopped-campaign-exited-1.md)
- [With a journal, a sound swap of a table failed the run](swapped-table-had-no-triggers.md)
- [`upgrade` crashed the member, and the store was blamed](upgrade-crashed-the-member.md)
- [A writer that was read-only for 80 ms got a `wrong-read`](writer-read-only-for-a-moment.md)

Since 0.4.0, by harm alone:

- [Three bugs that shifted seeds met](found-by-shifted-seeds.md)
- [A follower that replays the opening is accused](follower-replays-the-opening.md)
- [A balancer before etcd or MongoDB could go unnoticed](balancer-unnoticed.md)
- [Two columns of one type were confused once they had changed places](binlog-columns-changed-places.md)
- [Logged rows were read by today's columns](binlog-todays-columns.md)
- [Rows that were rolled back counted as written](binlog-undone-rows.md)
- [Faults of the harness alone gave an outage by the store](cut-off-leader-blamed-the-store.md)
- [A fresh read of a commit that a failover undid was called wrong](fresh-read-of-an-undone-commit.md)
- [A new type of the balance column failed a sound topic](kafka-balance-type.md)
- [Debezium 3.6.0's short count failed a sound topic](kafka-counts-after-a-restart.md)
- [A reader began at a snapshot's copy of the mark](kafka-mark-in-a-snapshot.md)
- [Repeats in added partitions failed a sound topic](kafka-replay-into-a-grown-topic.md)
- [Lists on both sides of a failover were a wrong read](lists-across-a-failover.md)
- [A reloaded MariaDB replica was blamed for commits that it applied again](mariadb-replay-after-a-reload.md)
- [A reset of MariaDB's binlog counted as lost history, or made positions fall](mariadb-reset-was-a-loss.md)
- [A chunk map could be a second old](mongodb-chunk-map-a-second-old.md)
- [Today's chunk map was taken for the past](mongodb-chunk-owners-guessed.md)
- [A replaced shard was reported as lost commits](mongodb-shard-replaced.md)
- [A group's commits were misordered after a switch and back](mysql-group-switched-back.md)
- [GTIDs that were only declared moved every position](mysql-gtid-purged-added-to.md)
- [A quick MySQL failover was reported as a long outage](mysql-outages-of-our-own.md)
- [A reloaded replica kept its life](mysql-reload-kept-its-life.md)
- [A snapshot predated a table that was swapped in](mysql-snapshot-before-a-swap.md)
- [The owed total accused a refilled member, and excused a damaged one](own-total-of-a-restarted-member.md)
- [A check failed while its table was rewritten](postgresql-check-during-rewrite.md)
- [A standby of PostgreSQL 12.3 gave no row for an account](postgresql-standby-savepoint.md)
- [A trigger that was added in mid-run made an outage](postgresql-later-trigger-fails-transfers.md)
- [The adapter's own waits were reported as outages](postgresql-outages-of-our-own.md)
- [Commits behind a pooler lengthened an outage](postgresql-pooled-commits-hang.md)
- [An online swap failed every transfer of a ledger](repack-stopped-a-ledger.md)
- [A standby from last night's backup was a wrong read](standby-at-an-earlier-run.md)
- [A starved auditor's own delay was an outage of the store](starved-leader-blamed-the-store.md)
- [`trend` called an unchanged etcd worse](trend-allowed-nothing-for-elections.md)
- [A hole that the brokers had made was taken for a loss](kafka-holes-taken-for-losses.md)
- [A shard that got its first chunk was left out of the history](mongodb-move-dated-back.md)
- [A group that was switched to several primaries was accused](mysql-group-switched-to-all-write.md)
- [A swap by two renames failed a sound MySQL or MariaDB](mysql-swap-by-two-renames.md)
- [Outages on shards are given too long](shard-outages-too-long.md)

A guess was taken for a fact:

- [A sound read was called wrong when the store applied differences](guessed-leg.md)

Nothing looked there:

- [Ledgerwatch's own follower believed a scan of another version](own-follower-scan-position.md)

A store, library or system did not behave as assumed:

- [`doctor` called a sound standby broken](doctor-holds-up-a-standby.md)
- [Upkeep of the run's tables on MariaDB](galera-upkeep.md)
- [A false `wrong-read` on Galera](galera-wrong-read-in-upkeep.md)
- [A sound MariaDB follower in Aria failed as `damaged-row`](mariadb-follower-in-aria.md)
- [An error was taken for an abort of the commits before it](postgresql-error-after-commit.md)
- [A publication that was altered and put back gave a false finding](postgresql-publication-put-back.md)
- [A table rewrite looked like a wrong read](postgresql-rewrite-under-snapshot.md)
- [Two table rewrites after a failover looked like damaged rows](postgresql-listing-out-of-date.md)

A legal case was not allowed for:

- [An ordered follower was accused of deleting rows](deleted-rows-on-an-ordered-follower.md)
- [An atomic follower that reloaded its rows was accused](follower-reloads-its-rows.md)
- [An atomic follower that groups commits was accused](grouped-commits-on-a-follower.md)
- [Rows that came again in a merged batch were called misplaced](merged-redelivery.md)
- [A slow replay on an ordered follower was a wrong read](slow-replay-accused.md)

Another run's or owner's things were taken for this run's:

- [An earlier run's receipt came late, and the store was blamed](earlier-receipt-comes-late.md)
- [A follower failed for the accounts of an earlier run](follower-with-a-larger-bank.md)
- [Half a fleet outlasted its run, and drew the next night in](half-a-fleet-outlasts-its-run.md)
- [`clean` freed the prefix of a suspended run](suspended-run-lost-its-prefix.md)

## Wrong or missing commits and bounds

Since 0.6.0:

- [Empty answers used up a search's room](empty-answers-filled-a-search.md)
- [A halted copy's finding named no commit, though its history was read later](halted-copy-kept-its-first-look.md)
- [No commit was named if a lost transfer's legs had survived](lost-legs-hid-the-commit.md)
- [A loss got no commit, because the run ended while a log node was restarting](loss-counted-while-a-log-node-was-away.md)
- [After an auditor was lost, damage behind slow scans was reported late or never](slow-scans-after-a-lost-auditor.md)

Since 0.4.0, by harm alone:

- [With no history, an added row had no commit](added-row-without-history.md)
- [A borrower turned an exact commit into bounds](borrower-blurred-a-commit.md)
- [Bounds ended before the fault](bounds-that-ended-too-early.md)
- [A commit went unnamed when the first member left](commit-unnamed-without-the-first-member.md)
- [Damage after a gap had bounds that began too late](gap-bounded-by-a-worked-out-history.md)
- [A halted member's skipped commit was a stray write](halted-member-skipped-a-commit.md)
- [A partition was cut while its reader was down, and a later commit was named](kafka-cut-while-the-reader-is-down.md)
- [A reader with an empty disk took a new topic for a loss](kafka-topic-made-anew.md)
- [Wrong reads that outlasted the close were called a loss](long-wrong-reads-called-a-loss.md)
- [Saved logs named a wrong commit, or none](old-logs-of-another-cluster.md)
- [Under Patroni, the manual did not lead to a lost commit](patroni-lost-commit-not-in-the-wal.md)
- [A restored borrower's bounds miss its first lost commit](restored-borrower-bounded-late.md)
- [A replica that reordered commits got a late "proven first" commit](mysql-replica-reorders.md)
- [A restored shard got no commit](restored-shard-got-no-commit.md)
- [A search gave up on a window that did not fit](search-gave-up-on-a-large-window.md)
- [A second copy that misnumbered was not blamed](second-slip-unblamed.md)
- [The bounds of the first member's skip ended too early](skip-bounded-by-its-windows-start.md)
- [A split was named at a commit that all members had](split-named-at-a-shared-marker.md)
- [A wrong read's bounds ended before the read](wrong-read-bounds-ended-early.md)
- [Empty or outdated reads were called a loss](wrong-reads-called-a-loss.md)
- [Damage at rest got bounds that began after it](bounds-from-another-copys-snapshot.md)
- [With no row history, damaged receipts were blamed on a commit](damaged-receipts-blamed-on-a-commit.md)
- [A later commit was proven first, after a window that could not be searched](proven-first-after-an-unsearched-window.md)
- [A saved binlog named no commit if the ledger had a setup](saved-binlog-unread-with-a-setup.md)
- [A member that had left was called right up to the commit that a read lacked](stale-read-on-a-member-that-left.md)
- [A borrower seemed to have undone a commit before the one that it skipped](undone-by-chance-on-a-borrower.md)
- [Two scenarios of the promise check do not hold](promise-check-of-0.5.0.md)

A guess was taken for a fact:

- [`bad_at` was a version that was right](bad-at-before-the-commit.md)
- [`bad_at` was a version that was right, in a gap](bad-at-in-a-gap.md)
- [Findings on a borrower claimed more than its history can show](borrower-claims-too-much.md)
- [A loss was placed at a version that was never lost](bounds-before-the-loss.md)
- [Bounds stood still while Galera's first node was away](galera-bounds-while-first-node-away.md)
- [`good_through` lay past a loss when every disk went back](good-through-past-a-loss.md)
- [A heartbeat was named as the bad commit](heartbeat-named-as-the-bad-commit.md)
- [With no row history and own positions, a heartbeat was named](heartbeat-named-without-row-history.md)
- [With no row history, a commit that replaced a damaged row was named](innocent-commit-over-damage.md)
- [A later commit was proven first](later-commit-proven-first.md)
- [What fresh seeds of the loss schedules showed](sweep-of-losses.md)
- [A read that was rolled back dated damage before it came](rolled-back-read-dated-early.md)

Nothing looked there:

- [A dropped commit has no version where replies give none](lost-commit-with-own-positions.md)
- [A loss began with a settled transfer, and a later commit was proven first](settled-commit-lost-first.md)
- [A loss on MongoDB was named seconds too late](settled-loss-named-late.md)

A store, library or system did not behave as assumed:

- [An `aborted-commit` on a restored Galera node gets only bounds](galera-voted-out-bounds.md)
- [A commit that is lost before it is decoded has only bounds](postgresql-loss-not-decoded.md)
- [After `pg_resetwal`, a later commit was called the first](postgresql-reset-brings-rows-back.md)

A race, or knowledge that ended with a process:

- [A window that was read across a restore placed a loss too late](window-read-across-a-restore.md)
- [A wrong listing stood as a wrong commit](wrong-listing-never-asked-again.md)

A size, a number, a name or an option:

- [A credit too high by 2^61 - 1 passed the commit check](error-of-the-prime.md)

## Wrong entries

Since 0.6.0:

- [Write skew named only one of its two placings](breach-named-one-placing.md)
- [`collect` hid a fleet's violation behind one host's folder, or a full disk](collect-hid-a-fleets-violation.md)
- [`collect` refused a night, or wrote no page, and merged two releases](collect-hid-a-parts-violation.md)
- [A server's crash in an ingredient's rehearsal was called a bad plan](crash-in-a-rehearsal-was-a-bad-plan.md)
- [A plain asynchronous failover blamed no copy](failover-blamed-no-copy.md)
- [A loss blamed no copy, because the follower was taken for a side](follower-taken-for-a-side.md)
- [Large runs put off the count of a loss, and the search for a split](large-runs-put-off-their-searches.md)
- [With no tokens, a heartbeat that one member took alone was blamed on the others](lost-heartbeat-blamed-the-majority.md)
- [One flaw gave two entries if its second strike looked like a wrong amount](missing-leg-then-wrong-amount.md)
- [A member's proven rollback was called a missing commit](rollback-called-a-missing-commit.md)
- [Two sound members were blamed for one that came back empty](sound-members-blamed-for-an-empty-one.md)
- [Write skew was dropped if another violation followed](write-skew-before-another-bug.md)
- [Write skew was never reported while a log group had no quorum](write-skew-with-no-quorum.md)

Since 0.4.0, by harm alone:

- [A copy that was only given a wrong balance was blamed](carried-error-blamed-a-copy.md)
- [A lender's fault hid its borrower's](borrowers-own-fault-hidden.md)
- [A borrower got a second entry after a loss](borrowers-second-entry-after-a-loss.md)
- [One entry replayed as two](entry-replayed-as-two.md)
- [A borrower's recurring fault was two entries](healed-row-split-a-borrowers-entry.md)
- [A commit that every copy lacked hid a borrower's wrong row](lost-commit-hid-a-borrowers-row.md)
- [A deleted row's missing leg got a second entry](missing-leg-of-a-deleted-row.md)
- [A member on a newer backup was not blamed](newer-backup-not-blamed.md)
- [The entry of one lost commit was too sure of its kind](one-lost-commit-too-sure.md)
- [Of members restored to different ages, only the oldest were blamed](only-the-oldest-backup-blamed.md)
- [A brief wrong read hid a damaged row](rot-hidden-by-a-wrong-read.md)
- [A subscriber's skipped commit got a second entry](skipped-commit-left-no-slot.md)
- [Sound members were blamed for another's unlogged heartbeat](sound-members-blamed-for-a-heartbeat.md)
- [A sound member was called renumbered](tie-came-back.md)
- [A torn commit after a loss had no entry](torn-commit-hidden-by-a-loss.md)
- [A wrong total gave no finding while another copy was down](total-waited-for-another-copy.md)
- [Different damage on two copies was one entry](two-damaged-copies-in-one-entry.md)
- [With no history, a sound borrower is blamed with its lender](borrower-blamed-with-no-history.md)
- [An earlier count of a loss kept two copies out of its entry](earlier-count-kept-copies-out.md)
- [The sound members are blamed for one that went back unseen](order-of-transfers-misleads.md)
- [After a restore to an earlier run, the run's own heartbeat was a wrong read](own-heartbeat-taken-for-a-wrong-read.md)
- [A failed run ended "waited for the intent log", and the log was sound](close-blamed-the-intent-log.md)

A guess was taken for a fact:

- [Junk in one member's slots was blamed on the others](junk-slots-blamed-the-others.md)
- [Four seeds still give a wrong entry or figure](open-seeds.md)
- [One skipped commit gave a second entry on a borrower](second-entry-on-a-borrower.md)
- [A split brain was called a missing marker on every copy](split-behind-shared-markers.md)
- [A sound borrower was blamed for its lender's fault](borrower-blamed-for-its-lender.md)
- [Wrong entries: lost receipts, table swaps, and a heartbeat in no log](damage-at-rest-in-one-entry.md)
- [Wrong entries: copies that nobody read, and entries that were too sure](blame-only-what-was-read.md)

Nothing looked there:

- [A follower that was just as wrong was cleared](follower-cleared-across-a-gap.md)
- [An etcd member that skipped entries got the sound copies blamed](skipping-member-never-compared.md)
- [With no row history, a split brain was blamed on the side that stayed](split-without-row-history.md)

A store, library or system did not behave as assumed:

- [An edit that its own node did not log as rows was blamed on the others](galera-edit-in-other-format.md)
- [A node that stopped replicating its writes got the others blamed](galera-replication-off.md)

A legal case was not allowed for:

- [A commit with no receipt was a stray write and a lost transfer](commit-with-no-receipt.md)
- [Late legs got a second entry, and a swap a number with no owner](late-leg-second-entry.md)

A race, or knowledge that ended with a process:

- [A copy that was seen to lack a loss became "not examined"](first-lost-transfer-changed.md)
- [A restore of etcd gave two missing commits for one loss](one-lost-transfer-two-entries.md)

A fixed time, or the wrong clock:

- [The search waited by the wall clock](search-by-the-wall-clock.md)
- [With every auditor on a slow link, the slots were never read](slow-answers-never-awaited.md)

## Wrong figures

Since 0.6.0:

- [A cut of a third cost a fleet most of its rate, and was reported as time unread](cut-off-reader-came-back-with-a-backlog.md)
- [A store that never came back was reported as recovered](dead-store-had-recovered.md)
- [A fleet's console said "0 nodes down" while a third of its machines were cut off](fleet-console-said-no-node-was-down.md)
- [A report lacked the last counts of its ingredients and errors](last-counts-never-saved.md)
- [`lost.csv` listed payments that had survived, or none at all](lost-csv-listed-survivors.md)
- [The list of what was not checked was cut at 50 sentences](not-checked-cut-at-fifty.md)
- [A kill that a supervisor ended was reported at full length beside another fault](overlapped-kill-reported-at-full-length.md)
- [Reads stayed with a deposed primary behind the writer's address](reads-stayed-with-a-deposed-primary.md)
- [The time unread could be too short, if a reader's word of the time was always late](time-unread-too-short-on-late-word.md)

Since 0.4.0, by harm alone:

- [A stream that never opened cost a loss its commit](abandoned-claim-spoiled-a-count.md)
- [A clock fault made the longest time unread too low](clock-hid-time-unread.md)
- [The close gave up on a search that was at work](close-gave-up-on-a-working-search.md)
- [A campaign counted only 500 faults of a run](count-above-500-faults.md)
- [`count` was 6 for five strikes](count-above-the-strikes.md)
- [A crash was quoted without its cause](crash-quoted-without-its-alarm.md)
- [A loss's "first" transfer was one of its last](first-lost-transfer-was-a-late-one.md)
- [A host that outlasted its run lowered the collected rate](late-host-lowered-the-rate.md)
- [A leader's kill had an outage of 0, and a shard's leader no kind](leaders-kill-without-an-outage.md)
- [`planted.jsonl` gave only the fees of a loss, and lacked most of 10,000 strikes](planted-file-was-wrong.md)
- [The readers' counts swamped a leader that was searching](readers-counts-swamped-the-leader.md)
- [An outage of 600 ms was not listed at a low rate](short-outage-at-a-low-rate.md)
- [The longest time unread could be far too high](time-unread-too-high.md)
- [`trend` missed an outage that had tripled](trend-allowed-for-draws-that-were-the-same.md)
- [A report lacked a shard that was added during the run](added-shard-missing-in-the-report.md)
- [`collect` kept what only one host had seen](collect-heard-one-host.md)
- [Four figures that had each been seen wrong once](figures-seen-once.md)

A guess was taken for a fact:

- [`collect` said that a folder of 0.2.0 had lost all its history](collect-old-folder.md)
- [An exact loss can still be a few transfers short](exact-loss-short-of-doubts.md)
- [Figures that claimed too much](figures-past-the-bad-commit.md)
- [A loss among unanswered transfers was called exact](loss-among-unanswered-transfers.md)
- [A misplaced commit's own write was given as the right balance](misplaced-write-called-right.md)
- [A torn loss was called exact if its balances went unchecked](unchecked-survivors.md)
- [`verified_through` went past a damaged receipt](verified-past-a-damaged-slot.md)

A store, library or system did not behave as assumed:

- [A loss of thousands of transfers was counted as 0, and blamed on sound standbys](postgresql-slot-ahead-of-server.md)

A race, or knowledge that ended with a process:

- [A loss was counted again from one member](loss-counted-again-from-one-member.md)

A fixed time, or the wrong clock:

- [A leader behind a slow link listed pauses that did not happen](slow-leader.md)

A size, a number, a name or an option:

- [A lost amount stopped at 2^63 - 1, and was called exact](lost-amount-too-large.md)
- [The amount of a loss could wrap round](lost-amount-wrapped.md)

## Harm to servers or files

Since 0.6.0:

- [Giving up a query killed an application's session on another server](cancel-killed-another-session.md)
- [Tidying a copy of a run deleted data at the original's path](copy-of-a-run-wiped-the-original.md)
- [A wipe that could not empty the folder left the member stopped for good](failed-wipe-froze-the-member.md)
- [`full-disk` filled a container's root](full-disk-filled-the-root.md)
- [An ingredient that comes along with another ran on a team's own cluster](implied-ingredient-reached-a-teams-cluster.md)
- [Ctrl-C killed every member that `start` had brought back](interrupt-killed-restarted-members.md)
- [The kind `sql` stopped a subscription, and dropped what was not its own](journal-harmed-a-users-database.md)
- [A run with a journal wrote to a source that was made read-only](journal-wrote-to-a-read-only-source.md)
- [A killed member stayed dead under `runuser`, or beside a helper](killed-member-stayed-dead.md)
- [A refusal after the close deleted the run's folder](late-refusal-deleted-the-night.md)
- [A kill hit every member on the host, and a partition cut off ssh](member-known-by-its-port.md)
- [A campaign whose folder was moved wrote over the next night's results](moved-campaign-wrote-into-the-next-night.md)
- [A wipe destroyed the wrong member's data](prefix-led-to-the-wrong-member.md)
- [Any local user can join a loopback fleet that has no token](loopback-fleet-has-no-secret.md)
- [Behind tunnels, a prefix that swapped two members was not refused](prefix-swapped-members-behind-tunnels.md)
- [A shrink deleted a try that had found another violation](shrink-deleted-another-violation.md)
- [A step on a host failed if a watcher tidied its folder away](step-lost-its-folder.md)
- [Ctrl-C left a member frozen, or had it started on half of its files](step-on-a-host-cut-in-two.md)
- [A suspended run's job held a snapshot with no limit](suspended-job-kept-a-snapshot.md)

Since 0.4.0, by harm alone:

- [A scan that crashed PostgreSQL was repeated every second](decoder-crashed-the-server.md)
- [check started a user's program](check-started-an-adapter.md)
- [Throwaway Galera handed a path with an apostrophe to a shell](galera-path-in-a-shell.md)
- [A left process filled a file that had no name](hidden-file-filled-the-disk.md)
- [A replaced first host emptied a finished run's rows](late-first-host-emptied-the-prefix.md)
- [A superuser's commit slipped past read_only](mysql-commit-past-read-only.md)
- [On MySQL and MariaDB, what a setup had made was dropped by name](mysql-dropped-by-name.md)
- [What a killed setup was making stayed](mysql-half-made-object-stays.md)
- [On MySQL, `clean` dropped a table that had the user's trigger](mysql-hidden-trigger.md)
- [A setup's login stopped a replica that the plan did not list](mysql-login-stops-an-unlisted-replica.md)
- [A MariaDB setup dropped the user's database](mysql-setup-changed-other-databases.md)
- [A setup changed its login's password](mysql-setup-changes-its-password.md)
- [`clean` said that nothing was left, and left a member paused](notes-of-a-user-with-no-home.md)
- [A run in another container took a live run's path](path-taken-from-another-container.md)
- [A check had all of its login's rights](postgresql-checks-had-every-right.md)
- [On release 18 a run stopped the user's subscription](postgresql-generated-column.md)
- [A ledger's trigger filled the user's real outbox](postgresql-ledger-fills-an-outbox.md)
- [A paused auditor held up the primary's shutdown](postgresql-paused-reader-holds-shutdown.md)
- [The planner ran a setup's function as the login](postgresql-planner-ran-a-setups-function.md)
- [A run could take all of a server's slots](postgresql-readers-take-every-slot.md)
- [A setup changed the user's types for good](postgresql-setup-alters-a-type.md)
- [A setup dropped a slot through the team's function](postgresql-setup-drops-a-slot.md)
- [A replaced first host left a member paused](replaced-first-host-waited-for-ready.md)
- [A setup's login missed one replica and stopped another](setup-login-and-replicas.md)
- [Transfers were committed on a read-only replica](write-endpoint-on-a-mysql-replica.md)
- [A fault with `after` lasted all night on a replaced first host](chained-fault-on-a-replaced-host.md)
- [`clean` said that nothing was left, and a login, role or schema stayed](clean-left-a-login-or-schema.md)

Nothing looked there:

- [A tenant's slot on a standby was fed the run's rows](postgresql-slot-on-standby.md)

A store, library or system did not behave as assumed:

- [Full disks made the reference store throw its commits away](full-disk-empties-commit-log.md)
- [A cancelled guard left a killed run's slot for ever](postgresql-guard-cancelled.md)
- [Commits that waited for a standby took every connection](postgresql-stalled-commits.md)

A race, or knowledge that ended with a process:

- [A run ended before its kept log was copied](archive-not-awaited.md)
- [A killed campaign's run went on](killed-campaign.md)
- [A restart soon after a kill left the run's slot for ever](postgresql-slot-after-restart.md)
- [The reaper crashed if the run's folder was deleted](reaper-without-a-folder.md)
- [A refused rejoin erased a host's violation](rejoin-erases-a-violation.md)
- [A first host that crashed never undid its fault, and ran old commands again](rejoin-forgot-its-commands.md)
- [A spare reaper gave up, and left a paused node](spare-reaper-ends-itself.md)

Another run's or owner's things were taken for this run's:

- [`clean` deleted other people's rows under a marked prefix](foreign-rows-under-a-marked-prefix.md)
- [`clean` and `doctor` dropped other people's data on MariaDB](galera-clean-drops-others.md)
- [A host that stood still went on with a run that had ended](host-that-outlasts-its-run.md)
- [A run and `clean` deleted other people's rows on PostgreSQL](postgresql-rows-of-others.md)

A fixed time, or the wrong clock:

- [An interrupt left a user's member paused](interrupt-left-faults.md)

A failure was dropped:

- [A worker on a full disk deleted its replies](full-disk-deleted-replies.md)
- [A restore ran after its backup had failed, or right behind a slow one](restore-without-its-copy.md)
- [An undo was not run because its log could not be opened](undo-needed-its-log.md)

A size, a number, a name or an option:

- [`--out link/../night` wrote over an earlier run's report](out-through-a-link.md)

## Secrets and access

Since 0.6.0:

- [A password in a JDBC URL got into the reports and the evidence](password-in-a-jdbc-url.md)
- [What a failing prefix printed got into a campaign's public files](prefix-output-was-quoted.md)
- [A process with no secret could read and change a run](stranger-on-a-free-port.md)

Since 0.4.0, by harm alone:

- [Four small leaks of secrets](four-small-leaks.md)
- [A known secret in an adapter's answers reached the report](known-password-from-an-adapter.md)
- [A password that was typed into a command stood in the reports](known-password-in-the-reports.md)
- [A password behind `docker exec` was accepted](password-behind-another-program.md)
- [Typed passwords were accepted, and commands with none refused](password-of-a-command-accepted.md)
- [The password of a JDBC URL was not masked](password-of-a-connection-string.md)
- [What a fault command printed was copied into the evidence and the reports](private-output-was-published.md)
- [A halted copy's error put a password in the report](halt-text-held-a-password.md)

Nothing looked there:

- [An etcd token was not among the known secrets](token-file-not-hidden.md)
- [A fleet's messages could be changed on their way](unsigned-fleet-traffic.md)

A store, library or system did not behave as assumed:

- [Any local user could write to a throwaway etcd](throwaway-etcd-open.md)

A race, or knowledge that ended with a process:

- [A secret stayed in a log while its command ran](secret-in-a-running-log.md)

## Needlessly inconclusive

Since 0.6.0:

- [A copy showed no progress until it had served its whole backlog](backlog-showed-no-progress.md)
- [A campaign drew a job that cannot work beside its shape](campaign-drew-a-job-that-cannot-work.md)
- [A right read was never cleared, because the audit asked for history that it had not pinned](doubt-asked-for-unpinned-history.md)
- [A job that compacts etcd failed nearly every time beside a short history](etcd-compaction-job-lost-every-race.md)
- [The Go example listed changes without their earlier values](go-example-lost-earlier-values.md)
- [The Go example swamped a starved etcd with watches](go-example-swamped-etcd.md)
- [With a journal, a server's notices made every heartbeat unknown](journal-took-a-notice-for-a-warning.md)
- [With a journal, a table that became a partition stopped the run](kept-table-stopped-the-heartbeats.md)
- [Log nodes drowned in their settlements](log-nodes-drowned-in-settlements.md)
- [A host that stood still left right balances unsettled](paused-host-lost-its-history.md)
- [A new lead auditor looked for balances in history that its predecessor had released](pin-passed-the-kept-past.md)
- [Behind a slow link, the audit of PostgreSQL fell further and further behind](postgresql-round-trips.md)
- [Two rewrites of a table around a promotion made a sound run inconclusive](postgresql-unlisted-file.md)
- [A worker's power loss made a sound run inconclusive](power-loss-left-a-lasting-suspicion.md)
- [A sound night outgrew its own proof](proof-outgrew-a-frame.md)
- [The heartbeat of RDS for MariaDB made a sound run inconclusive](rds-mariadb-housekeeping.md)
- [A run could not pass once the readers' address led to the writer](readers-address-led-to-the-writer.md)
- [A `--resume` that was refused made a finished night inconclusive](refused-resume-unfinished-a-night.md)
- [A stream with many unknown outcomes was never settled on a slow store](settling-began-again-for-ever.md)
- [The audit never worked off a backlog on sharded MongoDB](shard-backlog-never-read.md)
- [A sound run was inconclusive if a copy's total came before the last heartbeat's reply](total-ahead-of-the-last-heartbeats-reply.md)
- [An upgraded member of a throwaway MySQL group never rejoined](upgraded-member-had-another-group.md)

Since 0.4.0, by harm alone:

- [A transfer that was prepared before a clone was missing from that member's history](prepare-before-a-clone.md)
- [A binlog that ends in zeros stopped the audit](binlog-ends-in-zeros.md)
- [An emptied replica gets no finding](emptied-replica-gets-no-finding.md)
- [A member that kept restarting was never verified](backlog-asked-for-whole.md)
- [Wrong balances gave no finding without their earlier rows](balances-with-no-earlier-rows.md)
- [An encrypted binlog was not read](binlog-encrypted.md)
- [The binlog reader slept while it was behind](binlog-reader-slept-while-behind.md)
- [A binlog that was reset was never read again](binlog-reset-kept-offsets.md)
- [A crash left a store with no tokens inconclusive](crash-with-no-tokens.md)
- [With `audit_delay`, a fault that could never come was accepted](fault-due-in-the-audit-delay.md)
- [A follower that halted on a missing row got no finding](halted-follower-never-read.md)
- [A restarted reader doubted records from before the run](kafka-doubt-from-before-the-run.md)
- [A Kafka record that is lost at the very end](kafka-last-record.md)
- [A loss was blamed on compaction when the login could only read](kafka-loss-blamed-on-compaction.md)
- [A Kafka reader could not restart after old commits had expired](kafka-restart-after-retention.md)
- [A connector without the receipts was not refused](kafka-without-receipts.md)
- [An audit that was 40 s late fell far behind](late-audit-fell-behind.md)
- [A large bank's follower could not repeat a balance](latest-balances-not-handed-on.md)
- [On MariaDB 11.4, a binlog was paged for ever](mariadb-11-binlog-paged-for-ever.md)
- [Two large oplog entries stopped the audit of a shard](mongodb-large-entries-stopped-a-shard.md)
- [A MySQL follower that had stopped at a missing row was never judged](mysql-halted-follower.md)
- [A new leader read everything again since a copy left](new-leader-reread-since-a-copy-left.md)
- [A pause never ended where the workers' word was late](pause-outlived-its-cause.md)
- [One large piece of history ended its auditor](piece-larger-than-the-heap.md)
- [A subscriber with floating-point balances had no verdict on release 18](postgresql-18-float-balance.md)
- [A large swap under a savepoint had no verdict](postgresql-large-copy-under-a-savepoint.md)
- [A swap of over 200,000 accounts had no verdict](postgresql-large-swap.md)
- [A subscriber that was restored from before the run got no finding](postgresql-subscriber-from-an-older-backup.md)
- [A damaged receipt gave no finding while another copy was down](receipt-beside-an-absent-copy.md)
- [A router that died in a heartbeat stopped the audit for a minute](router-died-in-a-heartbeat.md)
- [A slow link to one replica lowered the load](slow-link-lowered-the-load.md)
- [With every link slow, the load stands still](slow-links-stop-the-load.md)
- [A wiped Kafka reader left a sound run inconclusive](wiped-reader-replayed-the-fill.md)
- [A wrong balance was not reported while another copy was down](wrong-balance-waited-for-every-copy.md)
- [A lost record is put down to a compaction that cannot have run](kafka-compaction-lag-is-ignored.md)
- [A group's switch near the end of a block stops the audit](mysql-group-switch-near-a-blocks-end.md)
- [On starved cores a throwaway MongoDB or Patroni cluster stays unwell](throwaway-unwell-on-starved-cores.md)

Nothing looked there:

- [A MariaDB replica that lost rows and halted on them was only inconclusive](mariadb-replica-halted.md)

A store, library or system did not behave as assumed:

- [etcd: a low `--max-txn-ops` made a sound run inconclusive](etcd-small-transactions.md)
- [A Galera node that goes on in GTID domain 0](galera-domain-zero.md)
- [A server's defaults for sessions stopped a sound run](galera-session-defaults.md)
- [Another database's row stopped the audit](galera-tenant-rows.md)
- [An open `GRANT` on columns stopped the audit](postgresql-open-grant.md)
- [A prepared transaction held the run up after a promotion](postgresql-prepared-over-promotion.md)
- [Upkeep near a switchover made a sound run inconclusive](postgresql-upkeep-near-a-switchover.md)
- [A switchover that came too soon made a sound run inconclusive](switchover-too-soon.md)

A legal case was not allowed for:

- [A worker that could not hear kept a sound run from closing](deaf-worker.md)
- [A window waited for an abort that the log had let go](trimmed-abort.md)
- [A worker that was wiped near a store's election ended a sound run as `replies-lost`](wipe-near-an-election.md)

A race, or knowledge that ended with a process:

- [A connection stayed deaf after its caller had caught up](deaf-after-back-pressure.md)
- [A wiped MongoDB set never formed again](mongodb-wiped-set-never-formed.md)
- [A reader's successor was overtaken, and the feed ended](postgresql-successor-overtaken.md)
- [A stream id came twice when the log and a worker went back together](stream-id-twice.md)

Another run's or owner's things were taken for this run's:

- [A log node crashed when it returned to a log that was begun anew](log-begun-anew.md)
- [A deposed leader's hold paused the load after a promotion](postgresql-stale-hold.md)

A fixed time, or the wrong clock:

- [Hosts that started two minutes apart ended the run](late-hosts.md)
- [Another user's ordinary work stopped the run](postgresql-busy-tenant.md)
- [A storage node behind a slow link never got another commit](slow-storage-node.md)
- [A slow node was worse than a dead one](slow-taken-for-silent.md)

A failure was dropped:

- [A `command` adapter that hung was never started again](remote-program-hangs.md)

A size, a number, a name or an option:

- [A small history budget stopped a run for good](small-history-budget-deadlock.md)
- [A storage node that was behind passed its history budget](budget-passed-in-one-reply.md)

## Late or slow

Since 0.6.0:

- [A busy leader gave way, or never ended the run](busy-leader-never-closed.md)
- [A host that was cut off at the end waited long after the cut had healed](cut-off-host-outstayed-its-run.md)
- [With a journal at a high rate, the audit could stop for good](journal-backlog.md)
- [A lost commit went unreported while the lead auditor kept dying](lost-commit-outlived-its-leaders.md)
- [Memory grew under faults](memory-grew-under-faults.md)
- [Each new lead auditor forgave the audit's backlog, and paused the load by its own heap](new-leader-forgave-the-backlog.md)
- [Damage at rest is reported late just after scans have slowed](scans-that-slow-suddenly.md)
- [A silent server, or a lock, hung `run` and `doctor`](silent-server-hung-a-driver.md)
- [A slow snapshot was timed as 0 s](slow-reading-timed-as-zero.md)
- [A close that stood still waited ten times `max_pause`](stalled-close-waited-ten-times-over.md)
- [A campaign's processes seemed to grow by 1 MB a run](warm-processes-seemed-to-grow.md)

A guess was taken for a fact:

- [A close searched each new snapshot, and never ended](close-searched-each-new-snapshot.md)
- [Under overload the rate dipped below a third of what the audit could carry](overload-cut-too-deep.md)
- [A new leader is slow to catch up at a million a second](new-leader-at-a-million.md)
- [The lead auditor kept every window of a slow run](windows-piled-up-at-a-low-rate.md)

Nothing looked there:

- [A lie that is told to a paused worker is reported only when it wakes](lie-to-a-paused-worker.md)

A race, or knowledge that ended with a process:

- [A MongoDB member that keeps restarting stays unverified](restarting-member-backlog.md)

A fixed time, or the wrong clock:

- [Damage at rest is reported late when scans are slow](slow-scans-report-late.md)

## Commands and runs that did not work

Since 0.6.0:

- [No run started on a machine that masquerades its loopback](masqueraded-loopback-stopped-every-run.md)
- [A throwaway MySQL 8.0.26 was refused for the settings that the run gave it](mysql-8.0.26-refused-for-our-settings.md)
- [A relative `binary` started at the shell's folder, and a campaign's page blamed an index of another table](relative-binary-and-a-wrong-hint.md)
- [A replaced first host was refused by its own run](replaced-first-host-was-refused.md)
- [`--resume` gave up before it had restarted the members that the dead run had killed](resume-left-the-cluster-down.md)
- [Firebird could not pass `doctor`](snapshot-ended-behind-the-driver.md)

Since 0.4.0, by harm alone:

- [The archive did not start under a path with a colon](archive-under-a-colon.md)
- [A damaged file crashed `collect` and `history`](damaged-state-crashed-collect.md)
- [A dump with default privileges was refused](dump-with-default-privileges.md)
- [A run with fees blocked all later ones on etcd and MongoDB](fees-left-rows-behind.md)
- [A returning storage node collected pinned history](hint-of-a-pin-expired.md)
- [A run that was killed while it sharded its collection blocked all later ones](mongodb-killed-while-sharding.md)
- [Asynchronous MySQL got no warning](mysql-async-had-no-warning.md)
- [A run that MySQL refused for a foreign key blocked all later runs](mysql-refusal-kept-the-claim.md)
- [`collect` refused the parts of one plan from machines of two sizes](parts-from-machines-of-two-sizes.md)
- [A login with CREATEROLE lost its grants in a setup](postgresql-createrole-loses-grants.md)
- [A setup waited for its own lock](setup-waited-for-its-own-lock.md)
- [`shrink --time 1s` ran for 162 s](shrink-ignored-its-time.md)
- [`shrink` tried another plan than the run's](shrink-reordered-chained-faults.md)
- [`shrink` tried no plan, and said that none failed](shrink-tried-nothing.md)
- [A stalled fleet restarted for ever](stalled-fleet-restarted-for-ever.md)
- [The second run beside Debezium was refused](trial-marker-looked-foreign.md)
- [A typo below 10,000 hosts took 20 s to name](typo-below-a-long-list.md)
- [An adapter for a sharded store no longer compiled](sharded-adapters-did-not-compile.md)
- [`shrink` gave a plan that fails on a sound ledger too](shrink-broke-a-check.md)

A guess was taken for a fact:

- [`history` was short, and did not say so](history-silently-short.md)

A store, library or system did not behave as assumed:

- [`balances` could not read PostgreSQL or MariaDB](balances-with-no-past.md)
- [`doctor` failed on an etcd whose tokens expire](etcd-token-expires.md)
- [The launcher's memory on Galera](launcher-memory-on-galera.md)
- [A loss of power failed beside another mount namespace](power-loss-beside-a-mount-namespace.md)

A legal case was not allowed for:

- [A MariaDB follower refused `atomic`](mariadb-follower-atomic.md)

Another run's or owner's things were taken for this run's:

- [`collect` needed the hosts' jars](collect-needed-the-jars.md)

A fixed time, or the wrong clock:

- [A host that restarted at once was told that a run was under way](rejoin-while-the-reaper-works.md)

A failure was dropped:

- [A campaign that filled its disk hid its failure](campaign-on-a-full-disk.md)
- [`collect` did not say why a launcher had given up](collect-dropped-the-reason.md)
- [`shrink` said "not reproduced" of plans that it never ran](shrink-of-refused-plans.md)

A size, a number, a name or an option:

- [The binlog client printed its progress on the terminal](binlog-client-noise.md)
- [`campaign` ran nothing on a plan of eight hours](campaign-long-plan.md)
- [etcd: a token with no login was never sent](etcd-token-alone.md)
- [A colon in the run's folder stopped a throwaway Galera cluster](galera-colon-in-folder.md)
- [A Persian locale stopped a run](locale-digits.md)
- [A heartbeat that a restore took was blamed on one copy](lost-heartbeat-blamed-on-one-copy.md)
- [Hiding a secret broke the plan and the report in the evidence](masking-breaks-evidence.md)
- [With no locale, a folder with an accent could not be used](no-locale.md)
- [A throwaway PostgreSQL did not start in a folder with an accent](postgresql-accented-folder.md)
- [Closures and dead slots grow with each stream](streams-leave-remains.md)

## Tests and reviews

Since 0.4.0, by harm alone:

- [A test split a password's hash in two](ci-salt-with-a-line-end.md)
- [A test of a shard's loss needed two commits, and got one](ci-shard-lost-one-commit.md)
- [CI's install step failed on a fresh machine, and said nothing](ci-install-failed-in-silence.md)

Nothing looked there:

- [The limits that can end in a pass](limits-that-can-pass.md)
- [The promise check did not know a lost commit's LSN](promise-check-missed-a-position.md)

A store, library or system did not behave as assumed:

- [The guards for etcd 3.5 and 3.6, held against the source](etcd-guards-against-source.md)

A fixed time, or the wrong clock:

- [`MongoHistoryIT` and `EtcdHistoryIT` failed on a starved machine](mongodb-history-test-when-starved.md)
