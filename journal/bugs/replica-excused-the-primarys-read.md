# A replica's restart excused a balance that the primary made up

Found by a model tester of the core. While a replica was down, the primary gave a worker a made-up balance and said that it had answered. The run passed.

**Cause.** A balance that no history had was excused if any member's `tail` token had changed. Workers also learned new tokens only when the audit moved on, which it does not while a copy is down, so a crash long before the read excused it too.

**Fix.** If a read names its member, only that member's token counts. Workers take new tokens as soon as they hear them.

**Test.** `BalanceGathererTest.onlyTheMemberThatGaveABalanceCanExcuseItByACrash` and `aCrashBeforeAReadIsKnownThoughNothingHasBeenVerifiedSince`.

**Cost.** None. Where a read does not name its member, any member's crash still excuses it.
