# One package for the workload

## The problem

Payments of many legs, holds and shared limits are planned. A review found the bank's shape spelled out in 47 files of `audit` and
`harness`. Checks compared a key with the number of accounts, took the first leg for the only debit, and worked out the opening balances
in three places. Each new operation would have had to find all of them.

## What was done

The package `audit.workload` has three types that the checks ask.

| type | says |
|---|---|
| `Workload` | which operation a stream draws for a sequence number |
| `Operation` | its legs, the accounts that it debits and credits, whether it repeats, and its description |
| `Bank` | which keys are accounts, how they open, which values are allowed, and whether a total is right |

`Receipt` and `Transfer` are the stored forms of an operation, and are unchanged. `ModuleRulesTest` lists the seven classes outside the
package that may read a payment's fields: five stored formats, the output of `history`, and the batch that calls a team's own function.

## Options

| option | files | outcome |
|---|---|---|
| Pass one `Workload` everywhere, with the bank's rules on it | every constructor that takes a `Bank`, and its tests | Not done. A workload is a pure function of its `Bank`, so two of them cannot disagree. A `Tallier` is made for every piece and needs only the rules, while a `Workload` builds its Zipf tables. |
| Keep the rules on `Bank`, and the draws on `Workload` | about 200, nearly all of them imports | Chosen. |
| Store a digest in a receipt, and draw its legs again | not tried | Every copy's tally would then draw each transfer again, and old evidence would depend on the generator. |

## How we know that nothing changed

200 simulation seeds were played before and after: 50 sound runs, 50 losses and 100 planted bugs, of which 25 had a borrowing follower.
Every node's findings, and the world's next random number, were identical. `StoredRunIT` and `ReplayTest` pass with untouched fixtures.

## What still assumes today's shape

- `Decimal.MALFORMED` means both an absent row and junk. Holds need the two told apart, and `Bank.allows` is where that begins.
- `OrderChecks` takes the first two writes of a transaction for accounts that exist.
- `PastBalances`, `RemainsSearch` and `Mending` size arrays by the number of accounts, and `EarlierAccounts` and `WithoutLeftAccounts` take every key above it for a leftover.
- `OrderedReads` compares a value with the total itself.
