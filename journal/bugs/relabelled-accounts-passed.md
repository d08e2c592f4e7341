# A ledger that changed its accounts' currencies or keys passed

**Found by** a model tester of the operations.

**How it showed.** A ledger wrote balances with `REPLACE`, which put the currency back to the column's default. The totals by currency were wrong on every member, and the run passed. So it did when the keys of 100 wallets were replaced.

**Cause.** Both columns were written at the opening and never read. The checks take an account's currency from its number.

**Fix.** Both follow from the number, so each member is asked a routine statement for the accounts whose columns differ (`AccountLabels`). Keys on MySQL and MariaDB now come from SHA-256 in place of MD5, so that the server can work them out without a function that MySQL has deprecated.

**Test.** `OwnLedgerTest.anAccountThatLosesItsCurrencyOrItsKeyIsShown`, and `LedgersOnServers.accountsAreOpenedWithKeysAndCurrenciesAndFunctionsAreGivenTheKeys`.

**Cost.** One scan of the accounts on each member at the close, and a twentieth of a session under load. The finding has bounds and names no commit, and a label that is changed back between two tries is missed.
