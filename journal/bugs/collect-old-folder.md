# `collect` said that a folder of 0.2.0 had lost all its history

A model tester of the operator's tools found it. That release recorded no coverage of history, and `LeaderView` took no record for no coverage:
"verified through 0", with a gap on every copy. The verdict asks only the parts that the facts hold, and now the figures do the same.

Test: `StoredRunIT.collectsTheSameVerdictFromTheNodesOwnFiles`.
