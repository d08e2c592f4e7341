# A job that compacts etcd failed nearly every time beside a short history

**Found by** a model that ran all of etcd's jobs together, after every ingredient was made to work before a pass.

**How it showed.** Beside `short-history`, `compact` worked once in 42 tries and `compact-and-wait` once in 79. A load of 10 s went on for 70 s, which is as long as it may before a sound run is inconclusive.

**Cause.** With no revisions to keep, whoever moves a pin compacts up to it at once. The job then got "required revision has been compacted".

**Fix.** A compaction up to the pin that has been done already counts as working. Any other error, and any other revision, still fails the job.

**Test.** `EtcdIngredientsTest.aJobThatFindsHistoryCompactedUpToThePinHasWorked`.

**Cost.** Beside a short history, the job's count includes the tries that found nothing left to do.
