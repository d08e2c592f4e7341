# `planted.jsonl` gave only the fees of a loss, and lacked most of 10,000 strikes

**Found** by two model testers, who held the file against the report.

**Cause.** The reference store took a receipt's last number for the amount, and with fees that is the fee. And it parsed the whole file for each new line, so the run ended before the writer had caught up.

**Fix.** `Numbers.amount` adds the amount to the fee. `Planted` reads only what is new in the file.

**Test.** `PlantedTest`.
