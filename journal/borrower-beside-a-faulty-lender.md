# A borrower beside a faulty lender

**Problem.** A follower that borrows its history is read through a member. If that member is wrong, the follower's rows look wrong whether they are or not. The judge guessed which rows the member's faults could have touched. Simulations showed three wrong answers: a sound follower was blamed, a damaged one was not listed, and a skipped commit got no entry beside an earlier wrong row.

**Choice.** A borrower's slots are its own, and its rows are not.

- A skip that the slots show is never an effect of a wrong row.
- Once a lender alone is wrong, no row that the audit read counts, at any position. A row is rolled back through later commits, so a fault at version 62 spoiled a row "at 59".
- `SpareReading` then reads the borrower's balances again through a sound member. Such an exhibit names that member, and counts unless the member proves wrong too.
- A borrower on a store with no history is refused. That removed every branch of the borrowed history that coped with inexact positions.

| option | result |
|---|---|
| Keep a row that none of the lender's known faults touches | This was the old rule. It had to give up at four faults, as a search keeps only the first few. |
| Treat only the first member as a lender | Where members have the same positions, another lends while the first is away or slow. With the first down and a fault on the second, 2 of 2 seeds blamed the sound follower. |
| Drop only a wrong read of an account that another member has wrong | It mended the one seed that was known, and neither of those two. |
| Let only the first member lend | Not built. The audit of a borrower would stop whenever that member is away. |
| **Apply one rule to every member that can lend** | All of these seeds hold. |

**Cost.** A finding on any one such member lists the borrower as not examined. A wrong read of the borrower that passes before the second reading gets no entry beside it. The run fails either way.

**A wrong guess.** The seed with a sound follower's `wrong-read` had a second cause. Several commits shared a position, so an error that a transfer carried to the other members had another size there, and all four copies got an entry. The relation that allowed this on stores with no history now also covers a position with several transfers.

**The other way round.** When other changes shifted the two seeds of the missing entry, the skip was seen first, and hid the wrong row. A skip now explains only the balances of its own accounts, unless the search may have left skips out. In one of those seeds the dropped leg was overwritten before any snapshot, which the simulation excuses. It had failed to, because the skipped commit left another account wrong, so its test of healing now ignores such accounts.

**Tests.** `BlameSimulationTest`, `BorrowersOwnFaultSimulationTest`, `LendingTest`, `RelationTest`.
