# A connector without the receipts was not refused

**Found** before 0.4.0, which lists it as a known issue and names no finder. The run began, and ended inconclusive.

**Cause.** The trial of the pipeline wrote to the other two tables only.

**Fix.** It also writes a fence, to a slot that no stream has. Deleting a trial receipt again would need a privilege that the MySQL login lacks. The check at the first transfer is gone.

**Test.** `FollowersIT.debeziumsTopicsOnARealBroker`.

**Cost.** One more row in runs with a Kafka follower.
