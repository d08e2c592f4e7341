# On shards, a fence still covered a skipped commit

It was a known issue, from a model that had worked on the followers.

**Cause.** Shards fail over apart, so a marker was not trusted to show that a receipt would stay, and the slot was fenced instead.

**Fix.** A shard's log answers only at positions that no failover can take back. Every shard is asked at the position of the snapshot that has the marker and the receipt.

**Test.** `FencerTest`.

**Cost.** Beside a borrower, such a transfer is settled only while one copy has all its shards up.
