# The server's digest was believed

Recorded in the project's own journal. To [compare an index with its heap](../both-paths.md), the server summed a hash on each path, and rows were fetched only if the sums
differed. Both servers leave a row with a NULL out of such a sum, whatever its id, and MariaDB's hash was a CRC of 32 bits. Paths with different rows could pass.

Every row of both paths is now streamed to the auditor, which sums SHA-256 of each ([since replaced](../large-banks.md#index-against-heap) by a cheaper keyed hash). The server is asked only which rows explain a difference. On PostgreSQL
index-only scans are now off for this, as a user's covering index could have stood in for the heap.

Test: `UpkeepTest.pathsThatGiveOtherRowsDifferEvenIfTheServersSumsWouldNot`.
