# The filters of a MySQL replica with several channels were not checked

**Found by** a model that read the manual, which gave it as a limit.

**Cause.** With more than one channel, the run did not know which brings its commits, and looked at none.

**Fix.** A channel whose source is a member must let the run's tables through, and so must at least one channel of all.

**Test.** `MysqlReplicasTest.ofSeveralChannelsTheFiltersOfThatFromAMemberCount`.
