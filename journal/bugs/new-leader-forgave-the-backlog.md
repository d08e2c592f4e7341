# Each new lead auditor forgave the audit's backlog, and paused the load by its own heap

A model's review of the design suspected both from the code. A unit test confirmed the first. The audit carried half of the plan, the lead changed every 4 s, and after two minutes the audit was 60 s behind with no brake on the load. A bug would have been reported that late.

**Cause.** A new leader took all the lag that it first saw for no queue. It also bounded the unverified transfers by its own heap, although the log nodes hold them, or a large run's deputies. A worker node that stood in as leader therefore paused the load at another count than an auditor did.

**Fix.** A successor takes up to 4 s of its predecessor's backlog for its own, and cuts from the rate that was last granted. The plan now tells every node the heap that counts.

**Test.** `ChangingLeadersPaceTest`, in which the lag now stays under 9 s, and `TopologyTest.everyNodeIsToldTheHeapThatHoldsUnverifiedTransfers`.

**What failed.** With the whole backlog handed on, the load came back too slowly after a leader that had itself stood still for 8 s. With 3 s, the lag settled at 11 s. Under such a run of leaders the rate still swings, between a third of what the audit carries and twice that.
