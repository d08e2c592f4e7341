# A loss's "first" transfer was one of its last

**Found by** a model tester that followed the manual's Patroni campaign.

**How it showed.** After an asynchronous failover with the log paused, the entry's transfer was number 620 of the 621 lost.

**Cause.** With the log away, only the workers' latest replies show a loss. Once the log answered, `LossCount` kept the filed transfer as "equally early", because neither had a position.

**Fix.** With no positions, a filed transfer stays only if the log has it as the first lost one of its stream. Nothing orders the streams' first ones among themselves.

**Test.** `LossCountTest`. **Cost.** None.
