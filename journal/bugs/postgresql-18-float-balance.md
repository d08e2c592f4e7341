# A subscriber with floating-point balances had no verdict on release 18

**Found by** a model tester of the fix for [generated columns](postgresql-generated-column.md). Release 0.4.0 passed the same plan.

**Cause.** That fix reads a follower's history from its raw WAL, whose parser knew no floats. `history = "auto"` stayed on whatever the types were.

**Fix.** The parser prints floats as the server does, and `auto` is off for a type that it does not know. The first try took the fewest digits that read back as the same number. The server differs at a tie: it prints 1e23 as 9.999999999999999e22.

**Test.** `Release18Test`, against the server's own text.

**Cost.** A follower with another type, such as `jsonb`, has no history from release 18.
