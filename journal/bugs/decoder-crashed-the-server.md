# A scan that crashed PostgreSQL was repeated every second

- **Found by** a campaign on 18.6, in one of 25 seeds. The run was inconclusive.
- **What happened.** After a promotion, the scan for table rewrites decoded the run's slot with `test_decoding`, and its session died of a segmentation fault. The server then restarts every session. The auditor tried again as soon as it could, and crashed two primaries 118 times.
- **The server's bug is not known.** No backtrace was kept, and two more runs of the plan did not crash. We read the changes to decoding after 18.6, and none fits. Its plan had prepared transactions, savepoints, changes of the catalog and the least `logical_decoding_work_mem`.
- **A wrong guess** was that old catalog rows had been vacuumed, since the run had no `hot_standby_feedback`. The logs speak against that. The standbys' slots stood where the primary's did, which kept those rows, and release 18 invalidates a standby's slot that loses them. The old primary had also decoded from the same position four times.
- **Fix.** `CrashGuard` notes the server's life before each scan. If a scan fails, and the same postmaster has since been through crash recovery, that auditor never scans again. The history then stops, and the run cannot pass.
- **A server that is gone** may have been killed by a fault, so one such scan is repeated. After three in a row the auditor gives up too. That covers `restart_after_crash = off`.
- **Test.** `CrashingDecoderTest` crashed its server a second time before, and now does so once. It also requires that a scan is repeated if only its session was ended.

| option | outcome |
|---|---|
| Give up after any scan that lost its connection | Not built. A sound run whose primary is killed during a scan would be inconclusive. |
| Drop the slot, as for one that is unreadable | Not built. A reader's copy or a standby brings the same position back. |
| Go on without the scan | Not built. Two rewrites that cancel out would go unseen, so the run could not pass anyway. |
| Keep the refusal in the database, for all auditors | Not built. An auditor that takes over can still crash the server once more. |
