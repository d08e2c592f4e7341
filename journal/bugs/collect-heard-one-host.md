# `collect` kept what only one host had seen

**Found by** a model tester of the operator's tools, in three ways:

- With the first host's folder named last, `pause store-leader` became `pause member`, and the leaders and warnings were gone.
- With MySQL out of reach, the commit lost its GTID, which every host's report had.
- The evidence had none of the members' logs.

**Cause.** `collect` went on from the report that reached furthest, and in a tie from the first. Only the first host asks who leads and fetches logs. Labels were asked of the store again, and logs were looked for in the new folder.

**Fix.** Every host's report adds what it saw, and a known label or lookup comes before the store's answer. Each log comes from the host that has the most of it.

**Test.** `ReporterTest` and `EvidenceWriterTest`.
