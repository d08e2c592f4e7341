# A MariaDB follower refused `atomic`

**Found by** a model tester, who followed the manual's `options = { atomic = true }`. The adapter did not know the option, and took no follower for atomic. It now reads it, as the other adapters do.

**Test.** `MariaFollowerTest`.
